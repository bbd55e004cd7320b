# Jobs rode on exposures that a refit had outdated

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** After `fleet change` lengthened `capture_s`, two jobs that shared an exposure got `orbit_changed`. Hundreds of repairs were planned, and none was committed.
A new job for the same place got 503. The satellite took the old slot for the new length, and a later job missed its capture.
The same 503 followed a shorter `capture_s`. After a slower slew, the jobs of two shared exposures were repaired onto the same two, and missed the second.

**Cause.** The planner offered every exposure in the ledger as a ride, and booked it with the camera's present length. That is another exposure in the same time, which the ledger turns down.
Ground control takes a plan that does not fit for one that has lost a race, and asks again until the job is given up. A ride was also never held to the time to turn, since its exposure had been once.
On the satellite, a capture that began on time could always push the next.

**Fix.** An exposure is a ride only if it has the camera's present length, and leaves time to turn. A capture that has outgrown its slot runs only where it harms no other, and gives way when one is due.
New orbits, a narrower view and a narrower frame needed nothing, since a ride was already held to its own tile's access window and to the present frame.

**A second fix.** Independent testing of the first (model-run) showed that a narrower frame did need something. If the repair's command came after the slot, the satellite captured a tile
that lay outside its frame, and that was delivered. It now holds each capture to the frame that it has by then: see `test_a_ride_is_captured_only_within_the_frame_that_the_camera_has_by_then`.

**A third fix.** The jobs of one exposure [barred each other's repairs](the-jobs-of-an-exposure-barred-each-other.md).

**Tests.** `tests/simulation/test_outdated_exposures.py`.

**Cost.** No job shares an exposure that was booked with another `capture_s`. A fleet with a slew limit checks the turns of each ride.
