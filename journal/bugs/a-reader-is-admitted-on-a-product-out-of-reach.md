# A reader is admitted on a product that is out of reach

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** Independent testing of readers under faults (model-run).

**How it showed.** Both sites of a delivered product were cut off. A job that read it was admitted, was expected in 95 s, and was late.

**Cause.** The planner lets any site fetch a delivered product, without asking whether one that has it can be reached.

**Fix.** If the leader hears none of the sites to which the product was delivered, it asks the object store and the other sites, as a download does. If none has it, and no site hears its holders, the job is refused for now.
A job that was admitted before they fell silent [names those sites](a-reader-blamed-the-site-that-waited.md), and waits for them.
The test of that had its reader admitted after the fault. With one admitted before, it showed that the first repair named only one of the two sites, since the product was not yet overdue. Both are now named at once.

**Cost.** While a product's sites are silent, each reader of it waits for one count of the sites before it is planned.

**Tests.** `tests/simulation/test_products_as_inputs.py`: `test_a_reader_of_a_product_that_is_out_of_reach_is_not_admitted` and `test_a_reader_is_admitted_if_a_third_site_has_taken_the_product_over`.
