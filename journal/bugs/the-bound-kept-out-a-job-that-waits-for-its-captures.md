# The bound kept out a job that would start only the next day

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** With the bound full, a job with a `not_before_s` of a day was admitted at once. One whose window or daylight began as late got 503 for over 20 minutes.

**Found by.** Independent testing of the core (model-run).

**Cause.** Admission told the bound only of `not_before_s`. It worked out the true start later.

**Fix.** If the bound has no room for a job, and its first capture cannot be taken soon, admission works out the true start and asks again. A job whose first capture can be taken soon costs the leader only that one look. A site without credits still passes on only one try in each round, whenever its job starts.

**Test.** `test_the_bound_lets_in_a_job_whose_window_opens_the_next_day` in `tests/simulation/test_slow_hosts.py`.
