# A restore during a change of stores asked only one of them

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** With every disk at hand and both stores up, a job that had been delivered after the backup was restored as failed.

**Found by.** Independent testing of the fixes to backups and stores (model-run).

**Cause.** The restore looked only in the store of the fleet file that it was given.

**Fix.** It also looks in every store that the lost fleet's records name as filled.

**Test.** `test_a_store_that_only_the_records_name_is_asked_too`.
