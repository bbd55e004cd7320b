# A job that found the stores full was offered no deadline, though one fitted

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** After about 30 jobs of nine tiles around Athens, on the tutorial's fleet, 8 of 8 refusals had no `earliest_deadline_s`. Each of those jobs was quoted with 12 hours.

**Found by.** Independent testing of orders (model-run), on real processes.

**Cause.** The search starts at the head of the cameras' queue, and found only full stores there, with any deadline from 3 to 30 hours. A job of 8 hours or more is first tried with a later start, which the search for an offer knew nothing of. The first guess, that the sketch had only given up too soon, was wrong: the whole search failed as well.

**Fix.** If there is no other offer, up to five patient deadlines are put off as admission would, and sketched. The first that has a sketch is planned, and offered if it fits.

**Cost.** About 60 ms, beside the 2 s that such a refusal takes, over 30 refusals in two runs.

**What is left.** The offer may not be the earliest. A job that is never put off, such as one with a limit on cloud, still gets no offer there, since the search finds it no plan with a longer deadline either.

**Test.** `test_a_job_that_finds_the_stores_full_is_offered_a_deadline_with_which_it_is_put_off` in `tests/planning/test_true_offers.py`.
