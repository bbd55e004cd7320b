# A cancellation missed a pass that new orbits had trimmed

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, seed 80303036.

**How it showed.** A station had lost its disk, and so cancelled its passes as the first version has them. In a simulation, one whose end had been trimmed still carried a piece. For one whose start had been trimmed, the station logged a `missed_contact` about a healthy satellite.

**Cause.** Four places decided what a cancellation covers. The real radio took any contact that starts within it. The simulated radio went by the end, and the node's links and the record went by the start.

**Fix.** All four use the real radio's rule, `Contact.includes`.

**Tests.** `test_an_erased_station_takes_no_pass_that_new_orbits_have_trimmed` and `test_a_trimmed_pass_that_is_taken_up_late_is_not_logged_as_missed`.

**Cost.** None.
