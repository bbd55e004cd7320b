# A crosslink could be cancelled while only an unsaved change had freed it

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** A review of the code (model-run), as K62.

**How it showed.** It was inferred, and then staged. If the change was taken back, its job's old plan had a crosslink that no longer took place.

**Cause.** Plans and loans kept off what unsaved changes had replaced. The saving of energy looked only at the ledger.

**Fix.** It asks the committer, which now lists those reservations in one place for all three.

**Test.** `test_a_link_that_a_change_has_freed_is_cancelled_only_once_that_is_saved`.

**Cost.** Such a crosslink's energy is not saved.
