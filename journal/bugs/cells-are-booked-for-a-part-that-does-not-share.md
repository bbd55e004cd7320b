# Cells are booked for a part that then does not share

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** A rerun of the script for a quota's cells, on real processes (model-run).

**How it showed.** A part of nine tiles had 15 cells admitted. Merged, they would have come over 45 minutes later than its own captures, so all 15 were cancelled.

**Cause.** Before it books, the pool asks about the first new cell only.

**Fix.** None yet. A dry run of all cells as one job [did not foresee it either](../asking-before-booking.md). The part then has its own captures, so this happens about once for each such part.

**Tests.** `test_no_cell_is_booked_for_a_part_that_does_not_share` is expected to fail.
