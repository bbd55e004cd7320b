# A cluster whose bundles were lost could not be restored

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** The guide says to run `cluster init` again. With `--start-in`, the new cluster's mission time was then before the backup's, so the restore said to edit `starts`.
After that edit it said to run `cluster update`, which said to undo the edit.

**Found by.** Its mender, reading the code.

**Cause.** [An update refuses another clock](edited-cluster-files.md), and had been the only way to set one.

**Fix.** A restore takes the clock of the cluster file, since it issues all bundles again and every node starts anew. Its refusal gives a `starts` that fits the backup.

**Test.** `test_a_cluster_whose_bundles_were_lost_is_restored_as_the_refusal_says`.

**Cost.** None. Mission time still cannot be before the backup's.
