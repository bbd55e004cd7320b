# A stop after the upgrade lost fresh orbits

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** A fleet was upgraded and ran. After a stop whose file had other nodes, all satellites were back on their first orbits.
So they were when a backup of the earlier release was restored with a file that had a joiner.

**Cause.** Orbits are carried over by a record of the first file's orbits. That was written only together with a new version.

**Fix.** A leader that finds versions without that record writes it at once.
Without the record, a new file is known to have the first orbits if it has the old basis once the joiners are left out.

**Tests.** `test_the_orbits_of_an_earlier_release_are_carried_over_a_later_stop`, and the one after it.

**Cost.** One write, after the upgrade.

A stop that is also the upgrade needed [another fix](a-stop-went-unnoticed.md).
