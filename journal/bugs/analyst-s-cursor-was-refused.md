# An analyst's cursor was refused after a restore

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed** (W6). An analyst who watched changes got 422 from the restored fleet, and was not told that their jobs had failed.

**Found by.** The review at `3e71279`.

**Cause.** Such a cursor is encrypted with a key that comes from the first token, which a restore replaces.

**Fix.** In a restored fleet, an analyst's cursor that has the right form but cannot be read stands for the start of the stream. To put the key in the backup
would not have served backups that exist, nor cursors from another restore of the same backup.

**Test.** `test_watchers_miss_nothing_through_restores_and_an_accepted_loss`.

**Cost.** That analyst is told once more of each of their jobs.
