# A job started before its first try, after the whole host had been frozen

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A host of `overfly up` was frozen for 6 s, just as a batch was sent. Its client sent the batch again, and four jobs started up to 230 mission seconds before they had first been sent.

**Found by.** The independent check of clients' requests (model-run), with seed 7741. Its first failure on that seed had been put down to another bug.

**Cause.** The clock stands while its host is frozen. A site noticed a stand only by a gap in its own mission time, of which there is none then. So the wait that a client stated was converted at the clock's full speed. The time for which a job had been turned away was always converted so.

**Fix.** A site compares each tick's mission time with its wall time. Both kinds of wait are converted by that account.

**Test.** `test_a_wait_counts_no_time_for_which_the_clock_stood` in `tests/ground/test_speeds.py`.
