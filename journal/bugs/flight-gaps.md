# A job lost its energy or its turn to a fault that was over before it came

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B11). In three ways, a job was booked before ground control had heard some news, and its satellite then refused it.
Ground control cannot wait for such news. So each fix keeps the satellite to what ground control already believes.

**Found by.** The review at `3e71279`.

| cause | fix |
|---|---|
| A step that a pause had drawn out, or that was out of its slot, took all that the battery could bear. | The satellite also follows the depth that its slots alone would give. Such a step may add only three quarters of the margin that no plan books. |
| A satellite that had restarted waited for the longest turn. | Its gauge keeps where it pointed. |
| A host that started cleared its gauges, since they could be old. | It marks them. The satellite assumes that it has worked flat out since the reading, or since its next contact if it had no job. That is safe however old the file is. A leader allows for the longest turn after all sites have restarted. |

**Tests.** Four in `tests/simulation/test_untouched_jobs.py`, and three in `tests/satellite/test_flight.py`.
The tests that a restart costs the longest turn, and that a host forgets its gauges, now say so of a lost gauge and of a marked one.

**Cost.** A late step in the shadow more often waits for a repair, and a suspended one is more often given up. A gauge has four more fields, and is
written every 32 s. One in the old form counts as lost.

That left [a slow step](slow-step-took-energy.md), and [a host that was down for minutes](host-was-down-before-a-booking.md).

**The fix caused a run of repairs.** A late step that the battery refused outside its slot was still reported as about to run. So ground control moved
only its transfers, again and again: a job of seed 56000011 had ten new plans. Such a step is now reported as having no time left, and gets a new slot.
No job of that seed has more than three: `test_a_step_that_the_battery_refuses_outside_its_slot_is_reported_as_needing_a_new_one`.
