# A reader is admitted on a product that is out of reach

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** Independent testing of readers under faults (model-run).

**How it showed.** Both sites of a delivered product were cut off. A job that read it was admitted, was expected in 95 s, and was late.

**Cause.** The planner lets any site fetch a delivered product, without asking whether one that has it can be reached.

**Fix.** None yet. The job [names those sites](a-reader-blamed-the-site-that-waited.md), and waits for them. To refuse it because they are down would be wrong if a third site or an object store has a copy, so admission must ask those first.

**Tests.** `test_a_reader_of_a_product_that_is_out_of_reach_is_not_admitted` is an expected failure.
