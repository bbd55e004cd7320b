# A restore after an accepted loss dropped a spared product

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** Expiry had spared a product, and a backup had it. The sites then lost their records, and the loss was accepted. After a restore from that backup with the disks, the product answered 410.

**Found by.** Independent testing of the fixes for restores and stores (model-run), on real processes.

**Cause.** The job was found again with a later end, which the horizon had not passed, so its key left the spared ones. The restore went by the backup's earlier end, and took a key that had left them for one that had expired.

**Fix.** A product leaves the spared ones only by expiring.

**What is left.** With logs of release 0.4.0 and no disks, a restore still cannot tell what was spared after the backup. `tests/known_issues/test_old_logs.py` shows that.

**Test.** `test_a_product_leaves_the_spared_ones_only_by_expiring` in `tests/simulation/test_products_as_inputs.py`.
