# A flipped bit in an event log made a restore drop products

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** With one digit of an `expired` line wrong, a restore with `--disks` exited with 0, and all three of the backup's products answered 410. The backup still had them.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A restore keeps a product removed on the word of any log, and a log's lines had no checksum.

**Fix.** The lines `expired` and `product_deleted` have a checksum, and a restore passes over one whose checksum is wrong. The next tester flipped the `era` of an `admitted` line, which made a later job of it, and so failed the delivered one. So `admitted`, `booked` and `delivered` have one too. We first disbelieved an era that only one line names, which existing tests rightly refused: a log may have only one line of a true later job. Lines of 0.4.0 have no checksum, and a damaged time in another line can still move the restored clock forward.

**Test.** `test_a_damaged_line_of_a_log_removes_no_product` and `test_a_damaged_era_makes_no_later_job` in `tests/backup/test_later_events.py`.
