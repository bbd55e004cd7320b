# A second accepted loss revived a forgotten job's product

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A loss was accepted, a forgotten job's key was used again, and an old disk came back. After a second accepted loss the later job was `delivered` with the forgotten job's
picture, and its own product was written over.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Of the products of one key, that of the last site counted, whichever job had made it.

**Fix.** A product's attempts tell after which loss its job was admitted. The latest product counts, and none from before a job that is under way. One that is later than the records themselves takes its key.
A segment of the archive that has such a key was given up at the earlier loss, and stays so, whether it is on a disk or still inside the old records.

**Tests.** `test_of_two_products_of_one_key_the_later_job_s_is_found_again`, `test_a_job_under_way_is_not_given_the_product_of_a_job_that_an_earlier_loss_forgot`,
`test_records_from_before_an_earlier_loss_do_not_displace_a_later_job_s_product`, `test_an_archive_from_before_an_earlier_loss_does_not_displace_a_later_job_s_product`,
`test_a_segment_inside_old_records_does_not_displace_a_later_job_s_product`.

**Again.** A tester of this fix found two holes, on real processes. A third loss gave up a segment that the surviving records included, so that unrelated jobs lost their owners. Now a product counts against
a segment only if it is later than the records too: `test_a_segment_that_the_records_have_kept_through_a_later_loss_is_not_given_up_for_a_product`. And a later job without a product went unseen, so that
the archive had its key twice and every backup failed. Now a later segment shows it too: `test_a_segment_stays_given_up_if_a_later_one_has_one_of_its_keys`.

**Cost.** At an accepted loss each site reads its whole index of the archive, and sends one more number for each archived job.
