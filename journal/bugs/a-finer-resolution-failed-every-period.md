# A finer resolution failed every period

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** Desk 8 and user 5: after `standing edit --resolution`, a part of nine tiles fitted no satellite.

**Found by.** Independent testing of the order desk (model-run), and of an analyst's work.

**Cause.** The size of a part depends on the resolution, but only a new area was cut.

**Fix.** The edit groups the same tiles into smaller parts. It is refused if they would be over 500.

**Test.** `test_a_finer_resolution_cuts_a_standing_orders_parts_smaller` in `tests/desk/test_edits.py`.

**Cost.** An edit back to a coarser resolution keeps the small parts, unless it gives the area again.
