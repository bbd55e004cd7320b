# A refusal for planned outages did not name them

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**How it showed** (W26). With an outage planned at each station, a job was told that no satellite could be commanded to image it.

**Found by.** The review at `3e71279`.

**Cause.** The job was planned again without the nodes that clashed, and the planner, which knows nothing of outages, gave the
reason.

**Fix.** If a plan was found and then lost to outages, the reason says so and names the nodes.

**Test.** `test_a_job_that_is_refused_for_planned_outages_is_told_so` in `tests/simulation/test_outages.py`.

**Cost.** None. The same jobs are refused.
