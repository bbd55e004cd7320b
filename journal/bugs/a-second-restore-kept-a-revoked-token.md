# A second restore kept a revoked token, and did not warn

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** A token was replaced after the backup, and a restore without disks kept the old one. A second restore had both fleets' disks. The revoked token worked, and its successor did not.

**Found by.** Independent testing of the fixes for restores and stores (model-run), on real processes.

**Cause.** The tokens came from the latest era alone.

**Fix.** A token of the backup's that an earlier era lacks stays revoked, and that era's token of the same name takes its place.

**Test.** `test_a_token_stays_revoked_though_an_earlier_restore_has_kept_it` in `tests/backup/test_later_changes.py`.
