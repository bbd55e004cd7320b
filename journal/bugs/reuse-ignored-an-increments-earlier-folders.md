# `--reuse` ignored the folders that an increment rests on

**Mechanism.** Backup and restore. **Harm.** Lost data.

**Found by.** A reading of the code during independent testing of the operator's tools (model-run).

**How it showed.** With the latest increment as `--reuse`, a backup failed for a lost product that the series had.

**Cause.** Only the named folder was searched.

**Fix.** So is each that it rests on, as far as they can be found.

**Test.** `test_a_lost_product_is_reused_from_a_backup_that_an_increment_rests_on`.

**Cost.** None.
