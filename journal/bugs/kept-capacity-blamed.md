# An idle fleet blamed the capacity that it keeps

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed** (W25). A fleet that kept nothing refused a job for needing what is "kept for urgent jobs", and gave a time to
come back.

**Found by.** The review at `3e71279`.

**Cause.** The planner asked whether the job would fit as an urgent one. But an urgent job also has another objective, and that
alone had found the quicker plan.

**Fix.** If it would fit as an urgent one, it is planned once more with that objective and a routine job's margins and headroom.
If that is in time, it is the answer. Only otherwise is the reserve to blame.

**Test.** `test_an_idle_fleet_does_not_blame_the_capacity_that_it_keeps` in `tests/planning/test_refusals.py`.

**Cost.** A job that is refused for the reserve is planned three times, not twice. Some jobs that were refused are now admitted.
