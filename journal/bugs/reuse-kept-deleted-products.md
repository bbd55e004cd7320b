# `backup --reuse` carried a deleted product into every later backup

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by.** Independent testing of the operator's tools (model-run), at `36f8c558`.

**How it showed.** An operator deleted a product, and made each new backup with `--reuse` of the one before. Each had the product's bytes (P9.5).

**Cause.** A deletion is a tombstone beside the job's record, so a backup learned of it only from the download's 410. A reused product is not downloaded.

**Fix.** The backup asks for the job's status before it reuses a product.

**Test.** `test_a_deleted_product_is_not_reused_from_an_earlier_backup`.

**Cost.** One small request for each product.
