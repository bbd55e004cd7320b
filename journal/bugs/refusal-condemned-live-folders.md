# A refusal told the operator to move every live folder aside

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** The bundles of a cluster that had once been restored were lost, and made anew. Every host refused its folder as being from the other side of a restore, and said to move it aside.
An operator who did so would have started empty, without the jobs since the last backup.

**Found by.** A tester of [an earlier fix](new-bundles-changed-the-clock.md), on real processes.

**Cause.** The refusal took the folder for the older of the two, without looking. No refusal said that new bundles need the time of the restore too.

**Fix.** If the folder is from the later restore, the host says to keep it and to use the newest bundle. In case that is lost, it names the `id`, `speed`, `starts` and `restored` that new bundles need.

**Test.** `test_a_restored_cluster_whose_bundles_were_lost_keeps_its_folders_by_doing_as_the_refusal_says`.

**Cost.** None. The same folders are refused as before.
