# The record understated the room that a plan had booked

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** the swarm, in seed 1010400431.

**How it showed.** The check rejected a true `room_taken`, saying that the store had room for all that was booked.

**Cause.** Where outputs tend to be larger than declared, a plan reserves more room: here 1,160 MB for 442. `booked` gave the declared sizes.

**Fix.** `room_mb` in `booked` is what the plan reserves, if that is more.

**Test.** `test_the_record_shows_the_room_that_is_booked_for_outputs_that_tend_to_be_larger`.

**Cost.** A plan's reservations are unpacked once more, when it is logged.
