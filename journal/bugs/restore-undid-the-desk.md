# A restore forgot orders, and revived what had been cancelled or forbidden

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** With every disk at hand, a delivered order answered 404, a cancelled standing order made jobs, and a removed webhook posted to a forbidden origin (operator 1, desk 5, K17, K42, K111). Later versions of the fleet, denials and forecasts were forgotten too.

**Found by.** Independent testing of the operator's tools and of the order desk, and a review of the code (all model-run).

**Cause.** A backup, a restore and an accepted loss each listed the records by hand, and the restore read only jobs from the disks.

**Fix.** One table, in `ground/records/families.py`, gives each family its fate. A restore takes the newest records that are later than the backup. Unless most sites' copies were read, it pauses standing orders and allows no origin, and so does an accepted loss. A job of which only the tombstone is left now keeps its key.

**Options that were dropped.** Taking everything from the latest era lost the backup's settings when an accepted loss had emptied the records. Such an era now takes the families that it lacks from the one before.

**Test.** `tests/backup/test_families.py`, and `test_a_job_of_which_only_the_tombstone_is_left_keeps_its_key`.

**Cost.** Without most disks, owners must resume their standing orders, and an operator must allow the origins again. A webhook that was removed after the backup is then listed again, and an order that was cancelled after it may go on.
