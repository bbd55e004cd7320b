# A missed pass counted as a lost copy

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** `test_sites_that_are_paused_again_and_again…` had a needless repair after any small drift in timing. A pressing spare had taken a booked slot on a crosslink.

**Cause.** The origin of a piece counts on the end of its route for the second copy. When that end was a station, two things passed for a sign that the copy was lost.
The satellite had missed a pass with that station, or ground control had the station down for its missed passes. In the traced runs the copy was safe at a relay, and the station was still sending heartbeats.

**Fix.** Only ground control's word makes a spare pressing on a station's account. Ground control gives that word only of a station that is silent or has restarted.

**Measured** in that scenario, with its pauses begun 0 and 7 s later. Both had a `link_taken` and a needless repair before. Neither has a `link_taken` that costs a repair now, and four more offsets have no needless repair.
The offset of 7 s still has one repair that the test would not excuse: a command reached its satellite 257 s after it was booked, and so after its slot.

**Test.** `tests/ground/jobs/test_losses.py`, and `test_a_missed_pass_alone_lets_no_spare_take_a_booked_slot`.
