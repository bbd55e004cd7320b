# A store that was gone for good blocked every restore with disks

**Mechanism.** Backup and restore. **Harm.** Other broken promise.

**How it showed.** One product had gone to the object store after the backup, and the store was then lost. A restore with `--disks` was refused, even on a fleet file without the store.

**Found by.** Independent testing of the fixes for restores and stores (model-run), on real processes. No release had it.

**Cause.** A restore had begun to ask every store that the records name, and stops if one is silent. Leaving the store out of the file had been the way to give it up.

**Fix.** `--lost-store URL` gives a store up, and the refusal names it. Going on without that word would fail delivered jobs whenever an old store is only down.

**Test.** `test_a_store_that_is_lost_for_good_can_be_given_up` in `tests/backup/test_object_store.py`.
