# A STAPI order that was sent again was told to choose another key

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W19). A repeat that came while the first try was being planned got 409, though the order was admitted. A client
that obeyed ordered twice.

**Found by.** The review at `3e71279`.

**Cause.** Only the API knew a repeat, by reading the records first. The leader saw two jobs with different times under one key.

**Fix.** Both tries now have one fingerprint, that of [their dates](stapi-other-dates.md), so the leader answers the second as
any repeat.

**Test.** `test_a_repeat_that_came_before_its_order_was_in_the_records_is_not_refused` in `tests/api/test_stapi.py`.

**Cost.** None.
