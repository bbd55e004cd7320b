# A restarted node counted a commit whose sync had failed

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** Every sync failed at two sites. Each wrote a product to its log, failed to sync it and stopped. Each then restarted and said that it
kept the product, so the job was delivered with one durable copy. Nothing was lost, but a power cut there and the loss of the third disk would have lost it.

**Found by.** The fault check, seed 12017, rule `two-copies`.

**Cause.** Opening a disk verified what could be read, which includes what is only in the kernel's cache, and synced none of it. A kill between a commit's
write and its sync left the same state.

**Fix.** Opening a disk copies its log into the database, syncs that and starts a new log, as a scrub does. An error fails the start. A sync alone would not
do, since Linux marks pages as clean when it has failed to write them.

**Test.** `test_a_commit_that_was_not_synced_is_written_again_before_a_restarted_node_counts_on_it` and
`test_a_disk_does_not_open_while_its_log_cannot_be_synced`.

**Cost.** One checkpoint and one commit at each start, which the first scrub used to make. A node whose disk takes no writes stays down until it does.
