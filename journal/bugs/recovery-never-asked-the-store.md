# A restore and an accepted loss did not know what the store had

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A restore called later jobs delivered with their products whenever the fleet file had a store. An accepted loss failed or forgot a job whose product was in the store.

**Found by.** Reading, during independent testing of storage and of the operator's tools (model-run).

**Cause.** The restore never asked the store, and a site's note of an upload did not say what the product was.

**Fix.** A restore with `--disks` copies each such product out of the store. If the store lacks it the job fails, and if the store does not say, nothing is restored. An accepted loss counts receipts as it counts products.

**Test.** `tests/backup/test_object_store.py`, and `test_a_product_in_the_store_is_found_again_after_an_accepted_loss`.

**Cost.** Such a restore needs the store and its keys on the operator's machine.
