# The job page misled

**Mechanism.** The console and reports. **Harm.** Other broken promise.

**How it showed.** With `[ground]`, the console never showed a product's picture at a site that did not hold it, if the line needed over 10 s.
A download that failed showed nothing. A job that never began had "Data sent", and times of another day had no date.

**Found by.** A tester of the clients, on real processes; the download by reading the code.

**Cause.** The picture had the 10 s of any call, and each try began again. Nothing caught a download's error. The figure is the latest plan's.

**Fix.** The picture is asked for once, and waited for up to an hour while the page goes on, until the user leaves the job. A download waits as
long, and says why it failed. The figure is called "Data in the plan", and the page's times have their date unless it is today's.

**Test.** `test_a_picture_is_asked_for_once_and_waited_for_while_it_crosses_a_slow_line`, `test_a_download_that_fails_says_why`,
`test_the_page_of_a_job_that_has_not_begun_dates_its_plan_and_says_that_it_is_one`.

**Cost.** None.
