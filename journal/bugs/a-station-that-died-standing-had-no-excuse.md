# A station that was killed while it stood still was blamed for a missing copy

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** A piece had one holder for 92 minutes.

**Found by.** The swarm, in seed 2000880006.

**Cause.** The swarm had stopped that station's loop 19 minutes before the other copy was lost, and rolled the station back before its loop ran again. So it could never have made a copy.
The check excuses such a standstill only if the station's own `overrun` [bears it out](standing-stations-were-blamed-for-a-copy.md), and a station logs that when its loop runs again.

**Fix.** A `disturbance` says whether it `stops_loop`. If so, and a kill comes before its end, it counts until that kill. A station that was only slow, or that lived to log an `overrun`, is judged as before.

**Test.** `test_a_holder_that_is_killed_while_its_loop_is_stopped_needs_no_overrun`.

**Our wrong guess.** We took it for a copy that a running station had failed to make.
