# The pool's discards pushed people's entries out of the audit trail

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by** a review of the code (model-run).

**How it showed.** Once the pool had cancelled or deleted 10,000 shared tiles, the trail no longer said who had cancelled a job or deleted a product before that.

**Cause.** Each topic kept its latest entries, whoever had made them.

**Fix.** The pool's entries take their keys from a ring of their own, and their numbers from the topic as before. So every change has its entry, the numbers have no gaps until a ring is full, and the count by which sites learn of deletions still rises. One more key for each of the two topics counts the pool's entries. Records without it count none, so nothing needs converting. [To leave the discards out](cells-left-the-audit-trail.md) had failed.

**Cost.** The records hold up to 20,000 more entries.

**Test.** `test_the_pool_pushes_no_entry_of_a_person_out` and `test_the_pool_and_people_share_their_numbers_through_leaders_and_a_backup`.
