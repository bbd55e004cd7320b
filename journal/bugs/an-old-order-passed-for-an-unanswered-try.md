# The map took an old order for a try that had got no answer

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A mosaic was placed under the name of an older `change`, and its first try got 503. The page opened the old order, and said that no second one had been placed. The mosaic was never ordered.

**Found by.** Independent testing of the clients (model-run).

**Cause.** After a try in doubt, any order under its name counted as that try's.

**Fix.** The page looks a name up before its first try, and sends nothing if the name is in use. That costs one more request for each order. Comparing the terms would not tell yesterday's equal order from today's, and comparing times would rest on the page's clock. An order that the same analyst places under that name from elsewhere, between the look-up and the next try, still passes for the page's own.

**Test.** `test_an_old_order_is_not_taken_for_a_try_that_got_no_answer` in `tests/desk/test_console.py`.
