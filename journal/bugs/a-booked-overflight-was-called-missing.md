# A booked overflight was called missing

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** independent testing of refusals (model-run).

**How it showed.** Another job held the one overflight that was in time, 14 hours ahead. An order's part failed for good, since "too few satellites pass over its targets".

**Cause.** A refusal names the late plan's longest delay. That was the wait for the first overflight, which counts as the job's own, though the job could afford it.

**Fix.** If the plan would be in time without its further wait for a camera, the refusal names what ran short for the capture. That may pass, so the part waits.

**Tests.** `test_a_refusal_may_pass_if_another_job_holds_the_one_overflight_after_a_long_wait`.

**Cost.** None.
