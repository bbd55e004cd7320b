# A stalled job's storage overtook a plan that was not yet saved

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** By reading, and then staged. No swarm seed had met it.

**Cause.** A job that waits for a repair books the room that its data takes, whether or not it fits. A repair that overfills a store in this way waits until the plans that have found room there are saved.
The extension did not wait. Its write could then come first, and the records took in a plan for room that they showed to be gone.
Once both writes were in, the records were the same as in the right order, and a new leader would have found the overfull store as the old one did. So no data was at risk.

**Fix.** The extension waits by the same rule as a repair. If its shard is lost meanwhile, it is dropped.

**Test.** `tests/simulation/test_extended_storage.py`. Both cases failed without the fix.
