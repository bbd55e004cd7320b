# A station restarted when its stand-in was killed

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by** the fault check (model-run), which kills single processes of a site.

**How it showed.** The small process that repeats a busy station's heartbeats was killed. The whole station logged a `crash` and restarted, which at the leader's site cost an election.

**Cause.** That was by design. The stand-in is forked before the station has threads, and the station could not fork another.

**Fix.** The station starts a fresh interpreter in the place of a stand-in that a signal has ended, and hands it the memory that they share. A stand-in that fails by itself still ends its station.

**Cost.** For about a second the station has no stand-in. The replacement shares no memory pages with it.

**Test.** `test_a_heartbeat_is_repeated_while_the_station_works`, with two kills. It replaces the test that held the station to ending.
