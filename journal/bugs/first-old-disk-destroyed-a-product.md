# The first old disk to return destroyed the product on the second

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** Two accepted losses had forgotten two jobs of one key, and each product was on one old disk. The earlier job's disk came back first, and its product took the key.
When the other came back, the only copy of the later product was deleted to make way for it.

**Found by.** Reading the fix of [a second loss](second-loss-revived-a-forgotten-product.md), and then a test in the simulator.

**Cause.** A site deleted any product that differed from the one on record under its key.

**Fix.** The record stays, since an ending is for good and its product may have been fetched. But a product that makes way is put by, like that of a failed job, and `overfly reclaim` reads it.

**Test.** `test_of_two_products_of_one_key_on_disks_that_come_back_neither_is_destroyed`.

**Cost.** Such a product takes room for as long as the site's folder is kept. `reclaim` cannot tell its job's deadline.
