# Sites with new disks forgot an old store that lacked its objects

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** During a change of stores, the old one lacked its objects for a while, and each site's disk was replaced in turn. The status then no longer named the old store, and the product stayed lost when its objects were back.

**Found by.** Independent testing of the fixes for restores and stores (model-run), on real processes.

**Cause.** Only the disk that had a product's receipt doubted it. A site with a new disk called its part of the move done, though it had found the product missing.

**Fix.** A site's part is not done while one of its products is missing. So a product that is lost for good keeps the old store named until somebody deletes it.

**Test.** `test_nor_is_it_forgotten_when_the_sites_disks_are_replaced_meanwhile` in `tests/simulation/test_change_of_stores.py`.
