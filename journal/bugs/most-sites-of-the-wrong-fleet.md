# A restore counted the sites of the wrong fleet

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing of [the fix for restores](restore-undid-the-desk.md) (model-run). Two lagging disks of five were restored into a fleet with three sites. A cancelled standing order was active again, and a forbidden origin was called.

**Cause.** Permissions are kept only from most sites' records, and the sites were counted in the new fleet file.

**Fix.** A backup states how many sites its fleet had. If it does not, or the disks are of a later era, five are assumed.

**Test.** `test_most_sites_are_counted_by_the_lost_fleet_and_not_by_the_new`.

**Cost.** With an older backup, a fleet of three sites needs all three disks to keep its permissions.
