# An old store was forgotten while it lacked its objects

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** The old store answered "no such object" while the fleet started on a new one. `overfly status` then stopped naming it, and its products stayed lost after the objects were back.

**Found by.** Independent testing of the fixes to backups and stores (model-run).

**Cause.** A doubt deletes a product's receipt, and a site was done with the old store once no receipt named it.

**Fix.** A site is not done while it doubts any product. So a product that is lost for good keeps the old store named until it is deleted.

**Test.** `test_an_old_store_that_lacks_its_objects_for_a_while_is_not_forgotten`.
