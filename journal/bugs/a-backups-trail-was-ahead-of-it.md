# A backup's audit trail told of changes that the backup lacked

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by.** Independent testing of the operator's tools (model-run).

**How it showed.** A product was deleted while a backup was taken. The restored fleet served it, though its own trail called it deleted.

**Cause.** The snapshot was made of six reads, and the trail was read after them all.

**Fix.** The snapshot is one read of all its families, and says how many entries each topic of the trail had then. The backup keeps no later entry, except that of a deletion whose tombstone it holds. Such an entry is numbered on from the snapshot. At first it kept its own number, and independent testing (model-run) found that the gap hid all earlier deletions from the restored trail.

**Tests.** `test_a_restored_fleet_has_no_product_that_its_own_trail_calls_deleted`, `test_a_deletion_that_a_backup_holds_is_in_its_trail_though_the_snapshot_lacks_it` and `test_a_snapshot_shows_one_moment_while_admission_is_paused_and_resumed`.

**Cost.** Each snapshot also reads the trail's entries from the site's own copy of the records.
