# A deposed leader refused the next version of the fleet

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** the swarm, in seed 1080750050.

**How it showed.** Version 3 got 409, "the fleet has only version 1", though version 2 had been made. That ended the run.

**Cause.** A leader was paused, and its successor made version 2. When it woke, it refused from what it remembered. A refusal writes nothing, so nothing told it that its term was over.

**Fix.** It confirms its term in the records before it refuses a number as too high, as it does before a quote.

**Test.** `test_a_leader_that_has_slept_through_a_version_does_not_refuse_the_next`.
