# An archive from before an accepted loss hid later jobs

**Mechanism.** Disks and job records. **Harm.** Wrong answer.

**How it showed** (W4). After `accept-loss` a job was archived as segment 1. A site then got its old disk back, with another segment 1, and answered 404 for the job.

**Found by.** The review at `3e71279`.

**Cause.** A site compared only its count of segments with the head's. After a loss, the numbers are used again.

**Fix.** Each segment names its *era*, the accepted loss after which it was sealed, and the head says where each era begins. A site removes the
segments that do not belong, takes none such from another site, and answers from none. A second loss weighs the disks by era too. Products of forgotten
jobs on such a disk get a record again. The records after a loss also lack the `leader` entry, so a leader that slept through it can write nothing.

**Tests.** `test_an_archive_from_before_an_accepted_loss_hides_no_later_job` and `test_of_disks_from_both_sides_of_an_earlier_loss_the_later_archive_counts`.

**Cost.** A field at the end of each segment and index row; older ones are read as before. One more read of the records for each segment that a site is
asked to copy. After a loss, each site looks up its products once, and goes through its segments' summaries at each start.
