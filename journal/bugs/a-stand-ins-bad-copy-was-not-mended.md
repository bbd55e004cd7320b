# A stand-in's bad copy was not mended

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** Independent testing of the ground disks (model-run).

**How it showed.** A site with a small disk had others keep its products. One of those copies was found corrupt, and stayed so while every site was ready. Replacing the other holder then lost the product.

**Cause.** A site mended a copy outside its share only if one of the product's own sites had nothing at all to spare. A site that has too little room for a product nearly always has a few bytes left.

**Fix.** A site mends every copy that it has. Only `surplus.py` decides that one is not needed. The same mistake kept a site with a few bytes left from following the deliveries, which it now does once it has refused a product.

**Tests.** `test_a_bad_copy_is_mended_that_is_kept_for_a_site_with_too_little_room`.

**Cost.** A bad surplus copy may be fetched again before it is deleted.
