# A restore passed over a store that only receipts named

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A product had gone to an object store after the backup. The old disks had no job records left, or those of 0.4.0, and the restore's fleet file named another store or none. The job was restored as failed, though its product was sound.

**Found by.** Independent testing of the second fixes of restores, by reading, and then that of the third on real processes (model-run).

**Cause.** The restore asked the stores of the fleet file and of the records. A site's receipt names its store too, but nothing read that. The records' stores were also asked first, so an old one that hung cost a timeout for each product.

**Fix.** Each site now keeps the tables of the filled stores on its disk, and the restore asks those that receipts name. Where a disk has none, as in 0.4.0, the restore stops if such a product is found nowhere else, and says what to do. The fleet file's store is asked first.

**Test.** `test_a_store_that_only_a_disk_describes_is_asked_too`, `test_a_store_that_only_a_receipt_names_is_not_passed_over`, and `test_an_old_store_is_not_asked_for_what_the_fleet_file_s_has`.
