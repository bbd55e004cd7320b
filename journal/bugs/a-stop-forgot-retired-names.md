# A stop forgot the names of retired nodes

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run), by reading.

**How it showed.** After a stop whose file had other nodes, a retired name could join again. A retired node that this file still listed served again.

**Cause.** Only the versions said who had retired, and such a stop ends them.

**Fix.** The record of the last fleet file keeps those names, and is written before the versions are deleted. A node of such a name cannot join, and leaves again if a stop's file lists it.

**Tests.** The two tests of retired nodes in `tests/simulation/test_stops.py`.

**Cost.** A stop can no longer bring a retired node back, unless that stop is also the upgrade from a release that allowed it.

Such a stop also [gave `ipn:` numbers out again](a-stop-gave-ipn-numbers-out-again.md).
