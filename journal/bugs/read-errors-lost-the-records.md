# Seconds of read errors stopped the fleet for good

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** For 8 s no site could read its copy of the job records. No byte was changed, but all raised `records_lost`, and answered 503 even after a restart.

**Found by.** A tester of the job records, on real processes.

**Cause.** Three steps made lasting damage out of an error. The scrubber overwrote the good checkpoint with one that gave the log up. An idle site read its copies only
once. And a newer copy that could not be read was set aside for an older one, which was marked as outdated for ever.

**Fix.** The records in memory are written beside the checkpoint, as `rescued`, and count only while the log does not get as far. A read error ends a member only at the fourth
scrub in a row. A copy that gives one stays until the site has caught up anew. While the records count as lost, each site reads its damaged copies every 3 s, and looks
at its disk again, under a new label, if one has mended.

**Test.** `test_read_errors_at_every_site_cost_only_time`, `test_a_newer_copy_that_cannot_be_read_for_a_while_is_not_given_up` and
`test_rescued_records_count_only_while_the_log_does_not_get_as_far`.

**Cost.** A log with a bad sector is replaced three scrubs later, usually 15 s. A copy may hold the records twice.
