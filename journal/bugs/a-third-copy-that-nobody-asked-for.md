# Half of all products had no third copy

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** Independent testing of storage (model-run), as storage 1.

**How it showed.** With `product_copies = 3`, two erased disks lost 5 of 20 products, though every site had been ready.

**Cause.** Only a station that still had loose pieces asked the third site, and a control site had just made its pieces into the product. The third site learnt of it at its next round, up to two hours later.

**Fix.** `Membership.keepers` says where a product belongs. With more than two copies, each site's scrubber now follows the deliveries in the job records once a second, and treats a new product like any that it lacks. So repair and readiness need no rule of their own. Having the holders ask was rejected, since a lost request would leave a ready site without its copy.

**Tests.** `test_every_product_gets_its_third_copy_at_once_wherever_it_comes_down` and `test_a_site_is_not_ready_while_it_lacks_a_new_products_third_copy`.

**Cost.** With three copies each site reads every changed job record, and is not ready while it fetches a new product. A site that is asked whether it is ready [reads the deliveries first](ready-before-the-third-copy.md).
