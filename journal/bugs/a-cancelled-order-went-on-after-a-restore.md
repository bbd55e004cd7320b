# An order that had been cancelled went on after a restore

**Found by.** Independent testing of restores (model-run).

**How it showed.** An order's parts were waiting for their quota when a backup was taken, and the order was then cancelled. After a restore without disks, the desk submitted them.

**Cause.** A restore that cannot be sure of the latest records failed the jobs under way and paused the standing orders, but let waiting parts go on. Such a part may also have been delivered since, and would then be made twice.

**Fix.** A family of the records now names how its entries are halted. After such a restore, or an accepted loss, waiting parts are given up. The desk adopts the job of any that has one, and fails the others with a reason. `overfly restore` names the orders.

**Tests.** `test_an_order_that_was_cancelled_since_the_backup_makes_no_job_after_a_restore` and `test_a_waiting_part_goes_on_only_from_records_that_are_current`.

**Cost.** Waiting parts of orders that nobody had cancelled fail too, and must be ordered again. With most sites' disks nothing changes.
