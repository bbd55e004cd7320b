# The swarm took a faster plan after an announced outage for a setback

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** In a run without faults, two jobs were `replanned` with the cause `improved`, which broke the invariant `calm`.

**Found by.** The swarm, in seed 1011000000004323055.

**Cause.** Both jobs had been moved for an announced outage, and ground control later found faster plans for them, as it should. The invariant allowed only the first of those two new plans.

**Fix.** It also allows an improvement that names the same nodes as that job's last plan for an outage.

**Test.** `test_only_a_job_that_has_been_moved_for_an_outage_may_be_improved_in_a_calm_run`.
