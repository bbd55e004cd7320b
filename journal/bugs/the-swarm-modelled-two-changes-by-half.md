# The swarm followed a refit and a skewed clock only by half

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by.** The swarm, in seeds 81301437 and 100000043301011. Both were faults of the swarm itself.

**How it showed.** A plan was called an over-reservation of a store that a change of the fleet had enlarged. And a station whose clock was ahead logged overruns of its processors, with no fault.

**Cause.** The invariant kept its ledger for the first version's hardware, so it would also have missed a plan that overbooks a store that has shrunk. The skewed station started a step by its own clock, while its computer ended it by the true one. Each step thus took longer by the skew, which no real host does.

**Fix.** The invariant holds each plan against the stores that the world has at its commit. A first attempt took all of the true hardware, and raised an error once a refit took terminals away, since reservations keep their numbers. The computer of a skewed station runs on that station's clock.

**Cost.** None.
