# A simulated station that was busy for a moment lost a booked pass

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by.** The swarm, seed 2081302801.

**How it showed.** Both ends pointed for a booked pass in a run without faults, and the pass carried nothing.

**Cause.** It was a fault of the simulation. Each end tells the other half a tick before the start that it has pointed, and this waited its turn on the node's loop. A real radio has no such step.

**Fix.** The simulated radio gives that notice on time whenever its node is running, as it opens a standing contact.

**Tests.** `test_a_station_that_is_busy_just_as_its_booked_pass_begins_still_has_the_pass`.

**Cost.** None.
