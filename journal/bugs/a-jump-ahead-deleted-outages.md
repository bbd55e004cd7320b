# A leader whose clock jumped ahead deleted outages and denials

**Mechanism.** Clocks. **Harm.** Lost data.

**Found by** independent testing of the core (model-run).

**How it showed.** The leader's clock stepped 12 hours ahead. In the second before it was deposed, one new outage or denial deleted all that were over by that clock.

**Cause.** Only the other sites noticed a step ahead. Until they had, the leader and a shard on such a host could commit whatever the wrong time implied.

**Fix.** The clock notes a jump before any process can read the new time, as it did a step back. The leader's fenced writer then refuses every write and every check of the term, and the site resigns.
It stands again only once heartbeats have shown how its clock compares. A shard says nothing more to its sequencer, and ends two seconds later.

**Tests.** `test_the_clock_tells_of_a_jump_ahead`, `test_a_leader_whose_clock_has_jumped_ahead_writes_nothing`, `test_a_shard_says_nothing_and_ends_once_its_clock_has_stepped`. A shard's jump was not played on real processes.

**Cost.** A jump of over 10 mission seconds and a wall second costs an election or a shard, even if it puts the clock right.
