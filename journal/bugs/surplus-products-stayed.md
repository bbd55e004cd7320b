# Copies made during an outage stayed for ever

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** Independent testing of storage (model-run), as part of storage 4.

**How it showed.** Each short pause of a site left more copies on the others' disks.

**Cause.** Nothing deleted a product but its removal.

**Fix.** A site deletes its copy once `product_copies` sites that come before it have just read theirs and found them good (`surplus.py`). That order depends on nothing that a site hears, so no two sites can count on each other. Word that has waited out a pause does not count. The first version waited for the product's usual sites, so copies stayed while one of those was full.

**Tests.** `test_a_surplus_copy_goes_and_is_made_again_for_the_next_outage`, the two tests after it, and `test_a_lower_number_of_copies_deletes_none`.

**Cost.** Each deletion has the other copies read once. The next outage copies the products again. A site that took a product down no longer keeps a third copy by chance. A disk with more than two copies has one more row.
