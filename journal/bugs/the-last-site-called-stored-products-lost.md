# The last site to get the store called sound products lost

**Mechanism.** The object store and expiry. **Harm.** Wrong answer.

**How it showed.** While a store was added one host at a time, the site that did not have it yet answered that products were lost, though the other sites served them.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A site gave up its copy as soon as it could read the store itself, and its answer to a count did not mention its receipt.

**Fix.** Products move only once the records show that every site has read from the store. No product is called lost while a site has a receipt for it.

**Test.** `test_no_copy_is_given_up_until_the_last_site_reads_the_store`, and `test_a_site_that_has_lost_its_disk_and_the_table_calls_nothing_lost`.
