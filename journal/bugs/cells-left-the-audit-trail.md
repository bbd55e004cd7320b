# The pool's deletions had no entry, and so no site noticed them

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**How it showed.** The fault check with shared tiles found 499 cancellations and deletions without an entry in the audit trail.

**Found by.** Independent testing of the fixes for readers and clients (model-run), on real processes. No release had it.

**Cause.** The pool's discards had been left out of the trail, so that they push no entry of a person's out. But each change is promised its entry. Besides, the sites learn of new tombstones from the count of the topic `deletions`, so a deleted cell stayed on their disks.

**Fix.** That change is undone. The older bug got [another fix](the-pool-pushed-people-out-of-the-trail.md).

**Test.** `test_a_cell_that_the_pool_deletes_has_its_entry_and_leaves_the_disks` in `tests/simulation/test_trail.py`.
