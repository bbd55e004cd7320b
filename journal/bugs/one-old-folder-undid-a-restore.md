# Bug: one old folder undid a restore

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** At one site the restored folder was copied into the old one, or the old one was used without its `status.json`. All sites became ready on the records from
before the restore, with no alarm, and a token that the restore had dropped worked again.

**Found by.** A tester of the operator's tools, on real processes. A tester of the first fix saw the way in through `adopt`.

**Cause.** Only `status.json` knew of the restore, and any old copy of the records is newer than a restored one.

**Fix.** Each copy of the records [names its cluster's latest restore](foreign-records-won-a-recovery.md), and a host refuses a copy that names another. But a copy from an earlier version
names nothing, and `overfly cluster adopt`, which the refusal advises, gave it the restore's name. So a restore now notes in the bundles that it has named all it wrote, and they adopt nothing.

**Tests.** `test_records_from_before_a_restore_get_in_neither_under_a_restored_folder_nor_by_adoption` and the one after it.

**Cost.** One empty file in each bundle of a restored cluster. If an earlier version made the restore, or the bundles were lost since, only the status and the operator can tell that a folder which is to be adopted is from before it.
