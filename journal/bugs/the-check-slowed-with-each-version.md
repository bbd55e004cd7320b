# The check slowed with each version

**Mechanism.** The check and the tests. **Harm.** Security hole, crash or hang.

**Found by** reading the check, after that of the simulated fortnight had been stopped unfinished. That record is gone, so whether this held it up is not known.

**How it showed.** To judge one lost capture after 51 versions of a fleet of 24, the check set up 5,223 orbits, where there are 75.

**Cause.** For each lost contact, and for each earlier version that might have had it, the check set up every orbit of every version again.

**Fix.** Each orbit is set up once, and a position can be asked for as of any version. A loss is held only against the versions that have changed its own nodes or any hardware.

**Tests.** `test_versions_of_other_satellites_add_no_work_to_judging_a_loss`.

**Cost.** None is known. [The fortnight](../satellite-timelines.md) has the times.
