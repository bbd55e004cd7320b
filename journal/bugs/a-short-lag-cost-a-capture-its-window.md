# A lag of two seconds cost a capture its window, and no overrun was logged

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** In [a day on twelve machines](../the-collapse-at-the-peak.md#the-whole-day), four jobs missed an access window though no fault had touched them.

**Found by.** `overfly check`.

**Cause.** In the one that we traced, four captures in a row each ended a little late, and the fifth no longer fitted its window. A camera logged its lag only from 5 s on.

**Fix.** A camera logs any lag that it has when it drops a capture which had to wait for the one before. The day was not played again, and its two needless repairs are not traced.

**Test.** `test_any_lag_that_costs_a_capture_its_window_is_an_overrun` in `tests/satellite/test_slow_host.py`.
