# `restore --events` lost owners, and mixed up the jobs of one key

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** If the log of the admitting site was gone, a restored job had no owner, so its analyst got 403. A key that was used again after an accepted loss could get the earlier job's owner, and its checksum in the reason.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** Only `admitted` named the owner, and events counted in the order of their files.

**Fix.** `booked` and `delivered` have `owner` too. Events count in order of time, and a delivery only for the job that was admitted before it.

A tester of that fix showed, on real processes, that a job of the backup still got the checksum of a later job of its key. So `delivered` has `submitted_s` too,
and such a job is told only of a delivery that has its own: `test_a_job_of_the_backup_is_told_of_no_delivery_but_its_own`.

**Test.** `test_a_restore_tells_of_a_key_s_latest_job_alone` and `test_each_event_that_a_restore_reads_names_the_job_s_owner`.

**Cost.** One more field in two events. Logs from before it still give an owner only in `admitted`.

**Found later,** by reading the fix. If the backup itself had the earlier job of such a key, that job was restored, and the later job's client got its product.
`admitted` and `booked` now have `submitted_s`, and a later job takes the key's place. The event's own time would not do, since a paused leader logs late.
See `test_a_job_of_the_backup_is_not_restored_under_a_key_that_a_later_job_has_taken`. With older logs the backup's job still stands, and is told only that it may have been delivered.
