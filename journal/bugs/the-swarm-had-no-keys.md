# The swarm played a fleet without keys

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** a review of the code (model-run).

**How it showed.** A test of resent telemetry passed in the simulation, and failed once its nodes had keys.

**Cause.** Unsigned bundles skip the rules against replays, and the leader's notes of what it has read.

**Fix.** A `World` can be given a `ground_key`, and every seed of the swarm has one. Sites and satellites then have their keys, and plain stations have none.

**What failed.** Keys for every simulation. Eight of the first 250 scenarios failed. The one that was read hands a satellite an unsigned command.

**What is left.** Scenarios and `overfly simulate` have no keys.

**Test.** `tests/swarm/test_keys.py`.
