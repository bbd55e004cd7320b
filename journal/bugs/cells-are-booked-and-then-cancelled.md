# A part's cells are booked, and then cancelled

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** A part of nine tiles books its cells, finds that together they come too late, cancels them and takes captures of its own. **This is open.**

**Found by.** A review of the code (model-run).

**Cause.** One new cell stands for all in the dry run before the booking.

**Fix.** None was kept. A dry run of one job with all of the new cells and their mosaic passes the test. But in 15 seeds of the swarm with the default policy, the shared orders fell from 102 to 73, and the cancelled cells rose from 16 to 28. Such a job plans differently from the cells apart. What is left to try is a rehearsal of the cells, at one dry run for each.

**Test.** `tests/known_issues/test_cancelled_cells.py`.
