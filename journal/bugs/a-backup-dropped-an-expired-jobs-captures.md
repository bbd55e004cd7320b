# A backup dropped the captures of a job that had just expired

**Mechanism.** Backup and restore. **Harm.** Lost data.

**Found by** a review of the code (model-run), during independent testing of the operator's tools.

**How it showed.** A job that had expired, but was not yet archived, was backed up with its record alone. After a restore, a `change` since that job had no captures to look back to (P15.8).

**Cause.** Its history answered 410, and the backup did not ask for what was left of it.

**Fix.** It does.

**Test.** `test_a_backup_keeps_the_captures_of_a_job_that_has_expired_before_it_was_archived`.

**Cost.** One more call for each such job. `Client.history` takes the route's `or_captures`.
