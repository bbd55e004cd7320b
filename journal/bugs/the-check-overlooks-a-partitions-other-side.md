# The check overlooks the other side of a partition (open)

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** The check rejected `plan_broken` for two jobs under two overlapping partitions.

**Found by.** The swarm, in seed 100000100000750025.

**Cause.** The events were true. Both jobs were to land at a station that was cut off from the leader until long after their passes. The first partition listed the leader's side, and the second left no majority to save a repair. The check lets a fault strike ahead of a booking only at the nodes that the fault lists.

**Fix.** None yet.

**Test.** `tests/known_issues/test_cut_off_stations.py`, an expected failure.

**Our wrong guess.** The seed was listed as ground control naming untouched jobs.
