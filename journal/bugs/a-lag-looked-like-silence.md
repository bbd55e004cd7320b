# A station that had been busy took all others for silent

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by** tracing the 503s that [slow disks](slow-disks-stopped-ground-control.md) caused. It belongs to K32 and K66.

**How it showed.** After a lag of a second, a site gave up its calls to a leader that was well. A leader likewise gave up its calls to the other sites.

**Cause.** Silence does not count from the start of a lag until the waiting heartbeats have been read. That start was taken from the last tick, again and again while the stand-in spoke.
The first tick after the lag comes just before the stand-in stops, and so moved the start to the end.

**Fix.** The start is noted once for each lag.

**Tests.** `tests/ground/test_membership.py`.

**Cost.** None.

**What remains.** The stand-in is a thread, so one call that holds the interpreter's lock for a second still makes its station look lost. That costs an election or repairs.
`test_a_heartbeat_is_repeated_during_one_long_call_that_holds_the_interpreters_lock` is expected to fail.
