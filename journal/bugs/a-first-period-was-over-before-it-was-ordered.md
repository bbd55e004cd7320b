# A first period was over before it was ordered

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** A daily standing order with `--now`, placed four hours into its first period, failed that untried and blamed an outage.

**Found by.** Independent testing of the clients (model-run).

**Cause.** Its deadline counted from when the period opened.

**Fix.** It counts from when the standing order was placed, if that is later.

**Test.** `test_the_deadline_of_a_period_that_had_begun_counts_from_when_it_was_ordered` in `tests/desk/test_clerk.py`.

**Cost.** None.
