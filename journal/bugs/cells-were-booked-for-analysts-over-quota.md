# Cells were booked for analysts who were over quota

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the order desk (model-run), and a review of the design.

**How it showed.** Three analysts whom their quotas kept out made the fleet admit and cancel over 1,000 cells an hour. Each cancellation took one of the 10,000 entries of its topic in the audit trail.

**Cause.** The cells were admitted with the fleet's rights before anything looked at the owner's quota.

**Fix.** The pool first makes a dry run in the owner's name, and an analyst's parts that may share take turns. The pool's discards [still share the trail's topics](cells-left-the-audit-trail.md) with people's. See [the decision](../asking-before-booking.md).

**Tests.** `test_no_cell_is_booked_for_an_analyst_over_quota`, `test_parts_that_are_tried_together_book_no_cells_for_the_same_room_in_a_quota` and `test_the_pool_discards_its_cells_without_an_entry_and_a_person_does_not`.

**Cost.** A part that shares takes up to three dry runs.
