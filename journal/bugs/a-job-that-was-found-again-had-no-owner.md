# A job that was found again by its product had no owner

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** After an accepted loss, an analyst got 403 for her own surviving product, and could not delete it.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Only the job's record named its owner, and such a job's record is made from the product's label.

**Fix.** A delivery names its owner, and a record that is made from it takes that. Products from before data format 11 have none, and only an operator can reach those after a loss.

**Test.** `test_a_job_that_is_found_again_by_its_product_has_its_owner`.

**Why earlier products are not given an owner.** While the records last, a site could add the owner to each product's label. But sites compare that label with the record's delivery, which may never change, and a small product would be written again whole.
The owner would need a row of its own, which deletion, salvage, restore and the object store would all have to follow. That was weighed on paper and left, since the archive has the owner of every job that ended over three hours ago, and the product itself is safe.
`tests/known_issues/test_ownerless_products.py` shows what is left.
