# A simulated shard lagged, and logged no overrun

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** the swarm, in seed 102001001710, once [its waivers were gone](the-swarm-waived-promise-5.md).

**How it showed.** Deliveries were held up for over a minute, and nothing in the record said why.

**Cause.** Where work has modelled costs, a shard can fall behind. Only a real shard logged that.

**Fix.** A simulated shard logs its lag too.

**Cost.** None to a fleet.

**Test.** `test_a_shard_that_is_behind_with_its_work_logs_an_overrun`.
