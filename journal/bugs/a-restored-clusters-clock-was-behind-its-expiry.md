# A restored cluster expired every new product

**Mechanism.** Backup and restore. **Harm.** Lost data.

**Found by.** Independent testing of the operator's tools (model-run), at `0096d7f5`.

**How it showed.** A fleet with expiry was restored into a slower cluster with `--disks`, and with the `starts` that the command advised. Each new product answered 410 as soon as it was delivered.

**Cause.** The cluster's clock was held only against the backup's time. The disks showed a later horizon of expiry, which so lay in the new cluster's future.

**Fix.** The clock must be past the latest time that the backup, the disks or the logs show, as it is for a single host. The advice counts from that time.

**Test.** `test_a_restored_cluster_s_clock_is_past_all_that_the_old_disks_show_expired`.

**Cost.** The refusal comes only after the disks have been read.
