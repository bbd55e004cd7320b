# A copy that another site had prompted was not counted as fetched

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** `test_replacing_each_site_once_the_last_is_ready_loses_no_product` failed once, with two products fetched in place of four. Its logs show that both erased holders had both products back.

**Found by.** CI.

**Cause.** A site that has just got its records back can still be prompted by the others, which go by its last heartbeat. `products_fetched` in `/readyz` counted only what the site's own round had fetched. The logs do not say who asked for each copy, so this cause is inferred. A simulation with such a prompt gives the same count.

**Fix.** The store counts each product that it lacked and has fetched, whoever asked. The test that failed is unchanged.

**Test.** `test_a_product_counts_as_fetched_if_another_site_has_prompted_that` in `tests/simulation/test_readiness.py`.
