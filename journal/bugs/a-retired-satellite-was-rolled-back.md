# The check blamed Overfly for a rollback of a retired satellite

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by.** The swarm, seeds 81400086 and 81400136.

**How it showed.** The check said that a satellite stored pieces out of service, and still had them at the end.

**Cause.** The satellite was drained and had retired. A fault then started it on a disk from before, which had pieces of jobs that had ended. It has no contacts any more, so nothing can tell it of that.

**Fix.** The check leaves out the pieces that a retired node finds as it starts after a rollback. The swarm's `settling` invariant leaves out that node's memory. A piece that a node has when it retires, or stores later, is still a breach.

**Tests.** `test_what_a_rollback_brings_back_to_a_retired_satellite_breaks_no_promise`, which also plants a later piece there.

**Cost.** None.
