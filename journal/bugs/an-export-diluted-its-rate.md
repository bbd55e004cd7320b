# A study of an export took its rate for up to 24 times too low

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** Ten jobs of the sixth hour counted as 40 a day.

**Found by.** Independent testing of products (model-run).

**Cause.** The files begin at the start of a mission day, and the study counted its hours from there.

**Fix.** The export states `since_s` and `hours`. Copies of its jobs stay within that span.

**Test.** `test_the_jobs_of_an_hour_arrive_at_their_rate_whichever_hour_it_was`.
