# Repairs kept a cloudy look on a full station until its job failed

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by** the swarm, with disks that were made to fill up while jobs ran (seed 102000104).

**How it showed.** A job settled for its clearest look, which was at a station without room for the mask's output. Each repair planned the mask there again, for nearly five hours, and the job failed.

**Cause.** A repair [avoids a full node that has dropped a step](ground-disks-had-no-account.md), unless the step's input was too cloudy, which also drops it. A look that has been settled for still counted as too cloudy, though no mask refuses it.

**Fix.** It no longer does, at a station or at a satellite.

**Test.** `test_a_look_that_was_settled_for_is_not_masked_again_where_there_is_no_room`.

**Cost.** None.
