# A product that was left out of one backup stayed out of every increment

**Mechanism.** Backup and restore. **Harm.** Lost data.

**Found by.** Independent testing of the operator's tools (model-run), at `36f8c558`.

**How it showed.** One backup left out a missing object. The object was put back, but later increments lacked it too, and the restored fleet called it lost (P20.2).

**Cause.** An increment inherited the list of such products, and never tried them again.

**Fix.** An increment tries each of them, from `--reuse` or from the fleet. One that still cannot be had stays on the list, so that it stops no backup.

**Test.** `test_an_increment_saves_a_product_that_was_left_out_once_it_is_back`.

**Cost.** Each increment waits out the client's patience for each product that is still lost, unless it is named again or deleted.
