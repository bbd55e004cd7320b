# The check overlooked the other side of a partition

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** The check rejected `plan_broken` for two jobs under two overlapping partitions.

**Found by.** The swarm, in seed 100000100000750025.

**Cause.** The events were true. Both jobs were to land at a station that was cut off from the leader until long after their passes. The first partition listed the leader's side, and the second left no majority to save a repair. The check let a fault strike ahead of a booking only at the nodes that the fault lists.

**Fix.** A partition also strikes the stations that it does not list, if it has parted them from a site that led while it held. Those on the leader's side get no new excuse.

**Tests.** `tests/simulation/test_cut_off_stations.py`, and `test_a_partition_strikes_an_unlisted_station_before_its_use_only_by_parting_it_from_the_leader`.

**Our wrong guess.** The seed was listed as ground control naming untouched jobs.
