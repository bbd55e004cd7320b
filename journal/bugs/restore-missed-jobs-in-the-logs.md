# `restore --events` missed jobs that its logs told of

**Mechanism.** Backup and restore. **Harm.** Other broken promise.

**How it showed.** A compressed log that was cut short, or that was two files joined, was read in part without a word, so that the keys of its other jobs were free again.
And with logs that have no `submitted_s`, the backup's job stood under a key that the logs gave to another owner or another product.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** The reader stopped at the end of the data or of the first stream, and never asked which. Jobs were told apart by `submitted_s` alone.

**Fix.** A compressed log is read to its end, or the restore stops and says what to do. That holds too if it is empty or has lost its start, which a tester of this fix found to be passed over. In older logs, another owner or checksum shows another job, and the restore is refused as for any
two jobs of unknown order. If such logs show neither, nothing tells the jobs apart, and the backup's stands.

**Tests.** `test_a_restore_reads_a_compressed_log_to_its_end_or_stops` and `test_older_logs_show_a_reused_key_by_another_owner_or_product`.

**Cost.** Such a restore needs one more step from the operator.
