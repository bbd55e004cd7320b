# No search found a product that expiry had spared

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** Every site served the product, and no search of the catalogue had it. A further reader was refused because it had been deleted or had expired.

**Found by.** Independent testing of shared tiles, and of clients' records (model-run).

**Cause.** The desks were told the horizon's time without the products that it spares. The job itself also expired, and so left the lists and lost the history from which an item is made.

**Fix.** The batch of changes carries `spared`, and a spared product's job is spared with it. Each site builds its catalogue again, which brings back what it had dropped. The refusal of a further reader gives its true reason.

**Cost.** The histories of later segments are thinned only once no earlier one has a spared job.

**Test.** `test_a_product_that_expiry_has_spared_is_found_until_it_is_spared_no_more`, and `test_a_spared_product_stays_while_the_policy_of_the_day_keeps_it`.
