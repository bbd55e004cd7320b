# An increment on another copy's backup lacked delivered jobs

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A data folder was copied, the original ran on and was backed up, and the copy was kept. The next `backup --after` verified. After a restore, the kept fleet's jobs answered 404.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A copy has the fleet's id, epoch and era, which were all that was compared. The increment skipped segments by their number, and products by their job's key.

**Fix.** An increment leaves out only what it has proved the earlier backups to have. A manifest has the fleet's digest of its segments, which the fleet must give again. Products are skipped by their checksums.
What the earlier backup left out as deleted or expired must be gone in this fleet too. Otherwise the increment is refused. A backup during which a loss is accepted is refused as well.

**Earlier backups** have no digest. To refuse them would have stopped every nightly script at the upgrade, so the first increment on one saves the archive's segments again, and only the products that the series lacks. That also closes a gap that the series already had.
The digests cannot be worked out from a backup's files, since expiry thins the histories and releases add fields.

The first form asked for the digest by a call of its own at the end, and so could not back up a fleet that still ran 0.4.0, as independent testing (model-run) found. The snapshot now has it.

**Cost.** Each snapshot reads the segments' digests.

**Test.** `test_no_increment_follows_a_backup_of_a_copy_that_has_gone_another_way`, and the three tests after it.
