# Each lost message held up all repairs

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed (L11).** In a seed with lost messages, a product with one copy had a single try in 84 minutes.

**Found by.** The swarm, seed 23104355, in the review at `3e71279`.

**Cause.** A round mended one product after another, waited 240 s for each lost message, and came back to a product only in its next pass.

**Fix.** A round only finds what is lacking. Sixteen products are mended at a time, within 32 MB on their way, and each is tried again a second
of wall time after it failed. A request that has no answer is repeated four times a second.

**Test.** `test_lost_messages_about_one_product_hold_up_no_other`.

**Cost.** A few more small messages. `/readyz` and the metrics have a new count, `products_to_fetch`.
