# No backup could be taken after an accepted loss

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed** (C32). `overfly backup` failed on a job that `accept-loss` had found by its product, until that job was archived hours later.

**Found by.** The review at `3e71279`.

**Cause.** It asked for the job's history, and such a job has none.

**Fix.** A record without a fingerprint is saved with an empty history, as it is in the archive.

**Test.** `test_a_job_that_has_no_history_since_a_loss_is_backed_up_and_restored`.

**Cost.** None.
