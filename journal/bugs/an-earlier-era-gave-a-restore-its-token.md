# A disk from before the backup gave a restore its token

**Mechanism.** Backup and restore. **Harm.** Other broken promise.

**Found by** independent testing of the fixes for data and secrets (model-run), as a lead from reading the code.

**How it showed.** A fleet replaced an analyst's token, and was later restored with the first one. A backup of that restored fleet was restored in turn, with the analyst's token kept and with a disk of the original fleet. The analyst got the original fleet's second token, which had not worked since the first restore, and which that fleet may have revoked after the disk was written.

**Cause.** Any era that had replaced a token put its successor in that token's place.

**Fix.** An era from before the backup's only takes tokens away. The restore then says that it has no token of that name.

**Test.** `test_a_disk_of_an_era_before_the_backups_brings_no_token_back`.
