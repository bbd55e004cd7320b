# A second restore revived a revoked token that was made after the backup

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** A token was made after the backup, and later replaced. A first restore had only a disk from in between, and kept it. A second had all the disks of both fleets, and the revoked token still worked.

**Found by.** Independent testing of the third fixes of restores (model-run).

**Cause.** A token that an earlier era lacked counted as revoked only if the backup had it, since any other might have been made in the later era.

**Fix.** The audit trail says in which era a token was made. One whose making is in the earlier era's trail, and which that era no longer has, was revoked there. That holds for an era before the backup's too.

**What is left.** The trail keeps the latest 10,000 changes of tokens. For a token that was made before those and after the backup, the later era's word still holds.

**Test.** `test_of_two_eras_tokens_from_after_the_backup_the_replaced_one_is_not_kept`, and `test_a_token_stays_revoked_though_the_backup_is_of_a_restore_that_had_kept_it`.
