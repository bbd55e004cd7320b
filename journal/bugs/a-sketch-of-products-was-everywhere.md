# A search found a product of products at any place and time

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** While the holders of a product of Australia were cut off, a search of Antarctica found it.

**Found by.** Independent testing of the core (model-run).

**Cause.** The sketch of any job with a `product` step had the whole Earth, and all time until its delivery.

**Fix.** A sketch has the captures that the delivery lists, or else those of the histories of its inputs.

**Test.** `test_the_sketch_of_a_product_of_products_has_their_place_and_time`.
