# One huge job ended the submission of all later ones

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** With one job of 17 MiB in a file, `overfly submit` raised an error, and never sent the jobs after it.

**Cause.** The client sent that job in a call of its own, which was too large as a whole, and took the 413 for the end.

**Fix.** It sends no more of a line than a call may have. The site then answers that line with 413.

**Test.** `test_a_job_that_is_larger_than_a_whole_batch_harms_no_other`.

**Cost.** None.
