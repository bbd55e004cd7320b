# A later accepted loss kept the wrong segments

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** At a third accepted loss, one disk from between the first two made the fleet give up a segment that its records included, so unrelated jobs lost their owners and histories.
And at a second loss, a segment that had been given up came back beside a later one with the same key, whose job had no product. Every backup then failed.
With those two cases mended, a disk from between two losses still outvoted newer records or disks, and records from between them a newer disk.

**Found by.** A tester of an earlier fix, on real processes, and its mender, reading the code.

**Cause.** A segment counted for as much as the era in which it was sealed, though later losses had kept it. And only a product could show that a key had a later job.

**Fix.** One rule chooses the segments. The records, each disk and each product show the latest loss that they know of, and where they differ, the one that knows of the later loss counts.
No two segments that are kept share a key. A site notes on its disk the latest loss that its archive was made to match, since the records may be lost again.

**Tests.** `test_a_disk_from_between_two_losses_takes_no_segment_from_records_that_know_of_both`, `test_a_product_from_between_two_losses_takes_no_segment_from_a_disk_that_knows_of_both`,
`test_records_from_between_two_losses_take_no_segment_from_a_disk_that_knows_of_both`.

**Cost.** One more row on a site's disk after a loss, and one more number in what it sends at the next. A segment is still kept or given up whole.
