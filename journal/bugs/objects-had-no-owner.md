# A restored copy deleted the live fleet's products

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** A rehearsed restore used the live fleet's prefix in the object store. When it deleted or expired a product, the live fleet's only copy went (K1). Two fleets with the same job under one prefix did the same (K7).

**Found by.** A review of the code (model-run).

**Cause.** An object's name had the job's era, key and checksum, and nothing of its fleet.

**Fix.** Each fleet writes and deletes only in its own folder, which is named after its id and the time of its restore. Objects from before that stay where they are, and any fleet may read them. Only a fleet whose disks show that it stored such objects deletes them. It notes that in its records, and a restore drops the note.

**Options that were dropped.** The era cannot name the owner, since an accepted loss changes it. Nor can a random name, since bundles that are made anew would lose it.

**Test.** `test_a_deletion_spares_another_fleets_product_of_the_same_key_and_bytes`, `test_an_object_without_an_owner_is_read_by_any_fleet_and_deleted_only_by_its_own`, and the rehearsal in `tests/cluster/test_object_store.py`.

**Cost.** A restored fleet uploads every product again, and the lost fleet's folder stays until an operator deletes it. Two fleets that both stored the same object at `b34e4619` still share that object. So do copies of a data folder that were not made by a restore.
