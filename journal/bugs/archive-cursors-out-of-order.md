# The archive's cursors could go back

**Mechanism.** Disks and job records. **Harm.** Wrong answer.

**How it showed.** An accepted loss gave up a segment whose jobs were still in the old records, and kept a later one. Those jobs were archived again behind it, with lower cursors, and `GET /v1/changes` then left jobs out.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** `Archive.ended_after` bisects over the segments' last cursors, and nothing kept those in order.

**Fix.** A job is archived with a cursor no lower than the archive's last, by the archiver and by a restore.

**Test.** `test_a_job_that_is_archived_after_later_ones_hides_none_from_a_watcher` and `test_the_cursors_of_a_restored_archive_never_go_back`.

**Cost.** A watcher may be told twice of such a job's end.
