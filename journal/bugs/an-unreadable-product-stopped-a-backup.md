# A product that could not be read in the earlier backup stopped the next

**Mechanism.** Backup and restore. **Harm.** Other broken promise.

**How it showed.** `overfly backup --reuse` ended with exit 2, though the fleet had the product.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A missing or damaged copy was fetched, but a read error was not caught.

**Fix.** That copy is fetched too.

**Test.** `test_a_product_that_cannot_be_read_in_the_earlier_backup_is_fetched`.

**Cost.** None.
