# A new leader dropped the telemetry that was sent to it again

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed.** In a fleet with keys, telemetry that came down as the leader was lost never reached its job.

**Found by.** A review of the code (model-run).

**Cause.** Stations send a new leader all that the last one may not have taken. The new leader counted whatever was signed before its term as a replay.

**Fix.** For the first five wall seconds of its term, a leader takes older telemetry if that is later than the satellite's note in the records. A note is saved with the first write that follows from its telemetry, so nothing in the records has come of such a message.

**Test.** `tests/simulation/test_resent_telemetry.py`.

**What we rejected.** No leader can tell a message that its predecessor read in its last half second from one that came just too late. Only a write before each reading would, and all telemetry would then wait for the records.

**Cost.** A node that has been taken over can have that last half second read by both leaders. It could always delay it for as long. Telemetry that was signed before the term and comes down after those five seconds is still dropped.
