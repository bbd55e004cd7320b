# A second restore dropped a spared product that the first had no disk for

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A product was delivered after the backup, and then spared by expiry. A first restore had only the logs, and failed its job. A second had the disks of both fleets, and took the product for expired.

**Found by.** Independent testing of the third fixes of restores (model-run).

**Cause.** A restore takes a key that has left `spared` for an expired product. [An earlier fix](a-found-again-product-left-the-spared-ones.md) kept the key of a job that is found again. But the restore itself, and then the running fleet, still dropped the key of a job that had no product or no record.

**Fix.** Both keep every spared key until the policy of the day has passed it, or its product is deleted. An incremental backup passes over such a key if its job is forgotten.

**Test.** `test_a_second_restore_has_a_spared_product_that_the_first_had_no_disk_for`, and `test_a_spared_product_whose_job_a_loss_has_failed_or_forgotten_stays_so_until_it_expires`.
