# A second accepted loss revived a forgotten job's product

**How it showed.** A loss was accepted, a forgotten job's key was used again, and an old disk came back. After a second accepted loss the later job was `delivered` with the forgotten job's
picture, and its own product was written over.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Of the products of one key, that of the last site counted, whichever job had made it.

**Fix.** A product's attempts tell after which loss its job was admitted. The latest product counts, and none from before a job that is under way. One that is later than the records themselves takes its key.
A segment of the archive that has such a key was given up at the earlier loss, and stays so, whether it is on a disk or still inside the old records.

**Tests.** `test_of_two_products_of_one_key_the_later_job_s_is_found_again`, `test_a_job_under_way_is_not_given_the_product_of_a_job_that_an_earlier_loss_forgot`,
`test_records_from_before_an_earlier_loss_do_not_displace_a_later_job_s_product`, `test_an_archive_from_before_an_earlier_loss_does_not_displace_a_later_job_s_product`,
`test_a_segment_inside_old_records_does_not_displace_a_later_job_s_product`.

**Cost.** At an accepted loss each site reads its whole index of the archive, and sends one more number for each archived job.
