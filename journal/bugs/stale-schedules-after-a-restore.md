# Schedules went by stale orbits just after a restore

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by** independent testing of backups (model-run).

**How it showed.** For some seconds after a restore with another fleet file, 571 of 1,002 listed activities were impossible.

**Cause.** The leader answered from the file's orbits while it was still preparing the contacts of those that it carries over.

**Fix.** Calls for schedules get 503 until those orbits are committed.

**Tests.** `test_no_schedule_goes_by_the_files_orbits_while_later_ones_are_carried_over`.

**Cost.** Schedules come some seconds later after such a start.
