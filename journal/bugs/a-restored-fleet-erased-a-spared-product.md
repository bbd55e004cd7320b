# A restored fleet erased a spared product

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** After a restore from disks of two eras, or from disks without job records, a spared product was served for seconds and then went from every site. It was never released.

**Found by.** Independent testing of the fixes to backups and stores (model-run).

**Cause.** [The fix for spared products](a-restore-dropped-a-spared-product.md) kept a key in `spared` though the restore had lowered the horizon below it. The next look dropped that key, and the reaper deleted whatever left `spared`, without asking the horizon.

**Fix.** The reaper deletes only what the horizon covers, and a restore spares only what its horizon has passed.

That fix had a second gap. An `expired` event of 0.4.0 does not list what was spared, and the guess for it overruled the disks, which know. Such an event now moves only the times.

**Test.** `test_a_product_that_is_spared_no_more_stays_unless_the_horizon_has_passed_it`, and `test_a_log_that_does_not_say_what_was_spared_leaves_that_to_the_disks`.
