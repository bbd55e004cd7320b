# A stop put all satellites out of reach

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** The orbits had drifted far from the first file. After a stop whose file lacked a retired station, no satellite could be reached, though none had lost its disk.

**Cause.** Ground control carried the orbits over into a new version. The satellites dropped what they had heard for the old file, and no contact of the new one was left on which to tell them.

**Fix.** A satellite works out the same orbits from its own disk, with the same function. They are always the second version, whose contacts ground control takes every satellite to know until it misses one.
A satellite whose disk does not say what the old file's orbits were carries all over.

Giving satellites the version through their hosts would have been simpler. But they may hear only through contacts.

**Tests.** `test_a_stop_strands_no_satellite_that_is_far_from_the_orbit_in_its_file` and `test_a_satellite_carries_over_the_orbits_whose_elements_a_stop_leaves_alone`.

**Cost.** A node that has versions keeps a digest of each first orbit, and a version has one more field. For half an hour after such a stop, only those contacts of the file take place that are still possible.
