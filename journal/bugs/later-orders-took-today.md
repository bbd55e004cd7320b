# Orders for later days took today's capacity

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W22). With 80 orders for 37 hours ahead, a fleet that was idle today refused a job for lack of storage.

**Found by.** The review at `3e71279`.

**Cause.** The ledger was a ring of 36.4 hours, in which two times that far apart shared a cell. A job may start 30 days ahead and
hold storage for a year, so no fixed ring would do.

**Fix.** The arrays hold a window of time, with a cell for each bin (`resources/window.py`). It has the start of every reservation
and whatever a reader asks for, and it moves and grows as that needs. Storage that ends beyond it is cut off there, which loses
nothing, since no level rises after the last start.

At first the window moved away from the present and back for each order, if no job was within a day and a half. Now it keeps the
place where its latest reader began.

**Test.** `test_orders_for_later_days_leave_the_plan_of_a_job_for_today_as_it_is` in `tests/planning/test_planner.py`, and the
last four in `tests/resources/test_ledger.py`. One older test there had two days share a cell, and now has all its rows on the
second. The swarm and the planner's bench compare two ledgers in the same window.

**Cost.** Moving the window enters every reservation again. With 650 jobs on Kestrel, growing it to 30 days took 0.07 s and no
more resident memory. It moves about once a mission day. While a job is weeks ahead, a check of storage for a deadline of weeks
reads up to 32 times as many bins. No format has changed.
The tasks and transfers of those 650 plans are the same as before, and each took 44 ms against 46.
