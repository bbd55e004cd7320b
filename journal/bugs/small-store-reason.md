# A job that would just fit a small store got a false reason

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed** in a sweep of sizes over stores of 4,000 MB. Without crosslinks, two tiles of 1,000 MB were refused because "the
crosslinks cannot bring its inputs together".

**Found by.** A sweep of job sizes, while other bugs were being fixed.

**Cause.** Such a fleet must hold the whole job on one satellite, and Overfly books all outputs at once and keeps a tenth for
repairs. Only the parts of a job were held against that before the search.

**Fix.** A fleet without crosslinks says so, and gives the room that is booked and kept if that is what is short. The general
refusal for storage names the kept room too, and an idle fleet gives no time to come back.

**Test.** `test_a_job_that_would_just_fit_a_small_store_is_told_that_room_is_kept` in `tests/planning/test_refusals.py`.

**Cost.** None. The same jobs are refused.
