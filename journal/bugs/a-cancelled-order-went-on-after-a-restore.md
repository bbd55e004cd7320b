# An order that had been cancelled went on after a restore

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by.** Independent testing of restores (model-run).

**How it showed.** An order's parts were waiting for their quota when a backup was taken, and the order was then cancelled. After a restore without disks, the desk submitted them.

**Cause.** The backup is the same whether or not the order is cancelled afterwards. So a restore from it alone must treat both alike, as with a product that was deleted since.

**A fix that was undone.** `c8ac79ff` gave up all waiting parts after such a restore. That failed every acknowledged order that was waiting, and broke `test_the_commands_place_follow_edit_and_cancel_orders_and_a_restore_keeps_them`. An unwanted product, made once, is the lesser harm. An analyst's order also waits until the operator has given its owner a token again.

**Test.** `test_an_order_that_was_cancelled_since_the_backup_makes_no_job_after_a_restore` is an expected failure. With most sites' disks, the order stays cancelled.
