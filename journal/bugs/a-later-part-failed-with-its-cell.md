# A part for three days later failed with its cell

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for readers and clients (model-run).

**How it showed.** A shared order had a window that opened in three days, and an operator cancelled one of its cells. The part failed 81 hours before its deadline, although the same order with captures of its own was admitted.

**Cause.** The part's second job kept the deadline, but started at once. The planner looks 30 hours ahead of a job's start, and the window opened after that.

**Fix.** The second job starts no sooner than the first did, which was one `deadline_s` before the part is due. That also holds for a start that waited for daylight.

**Tests.** `test_a_part_whose_cell_has_failed_keeps_its_start_with_its_deadline`.

**Cost.** None.
