# A job that failed for its slow steps blamed healthy nodes

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** a trace of `tests/known_issues/test_failed_jobs.py`.

**How it showed.** A job on an idle fleet failed after a low battery had cut a slow step short. Its reason said that five healthy nodes had set it back.

**Cause.** The reason listed all nodes that the broken plan pointed to. Only an oversize output was known to break a plan at nodes that are well.

**Fix.** The reason names the step that was cut short, and nodes only if one of them has been in trouble.

**What is left.** The job still fails. Its steps take four times as long as declared. The cut comes at 3,154 s and is heard at 4,054 s. The repair waits twice for the battery, and ends 364 s before the job is given up. Its second step is 5% slower than the first, and that uses up the rest. No change of the planner was tried.

**Test.** `tests/simulation/test_reasons_of_slow_jobs.py`.
