# A reader blamed the site that waited

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by.** Independent testing of readers under faults (model-run).

**How it showed.** Both sites of a delivered product were cut off. A job that read it was planned again every few minutes, and was late. Its failures named only healthy sites.

**Cause.** The leader saw only that a taking was overdue, and blamed the site that was to take the product.

**Fix.** If all the sites of such a product are down, they are named. The job gets one new plan, and then waits for them as it does for an object store. It is still admitted, since the leader does not know whether a third site has made a copy, or an object store has one.

**Tests.** `test_a_reader_that_waits_for_sites_out_of_reach_names_them`.
