# A doubt about one keeper kept every surplus piece

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** A review of the code (model-run), as K74.

**How it showed.** It was only inferred: a satellite kept a surplus piece because it doubted the keeper of another.

**Cause.** An order to delete named its keepers for all its pieces together.

**Fix.** The order says which pieces each keeper is counted on for. So does one about stray fragments.

**Tests.** `test_an_order_says_which_pieces_each_keeper_is_counted_on_for` and `test_a_doubted_keeper_holds_up_only_the_pieces_that_it_is_counted_on_for`.

**Cost.** `Release` has a field.
