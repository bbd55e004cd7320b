# A merge misordered events of one time

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** When `merge` put back the lines of a log that had been set aside, they came before every other line of the same time, also those that were written first.

**Found by.** Reading the fix of [passing read errors](passing-errors-emptied-event-logs.md), and then a test.

**Cause.** The lines were placed by their times alone.

**Fix.** Each keeps its place among the lines of its own file. Times only place it among those of other files.

**Test.** `test_a_merge_keeps_the_order_of_events_with_one_time_when_it_puts_some_back`.

**Cost.** None.
