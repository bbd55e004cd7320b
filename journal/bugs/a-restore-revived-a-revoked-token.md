# A restore with every disk revived a revoked token

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** After the backup, an analyst's token was replaced and her quota lowered. After a restore with all disks and `--keep-token`, the revoked token worked, the current one did not, and the old quota held.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The tokens came from the backup alone, though the restore had read later records for everything else.

**Fix.** They come from the latest records that the restore has. A name whose token those have revoked is refused.

The same testing read that a restore would set aside a failed job's product which had expired, since only delivered jobs were held against the horizon. That was so, and `test_a_restore_sets_no_product_aside_that_had_expired_with_its_failed_job` shows it.

**Test.** `test_a_kept_token_is_the_one_that_the_latest_disk_has`.
