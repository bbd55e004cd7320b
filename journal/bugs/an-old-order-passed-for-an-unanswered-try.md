# The map took an old order for a try that had got no answer

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A mosaic was placed under the name of an older `change`, and its first try got 503. The page opened the old order, and said that no second one had been placed. The mosaic was never ordered.

**Found by.** Independent testing of the clients (model-run).

**Cause.** After a try in doubt, any order under its name counted as that try's.

**Fix.** The page looks a typed name up before its first try, and sends nothing if the name is in use. That costs one more request for such an order. Comparing the terms would not tell yesterday's equal order from today's, and comparing times would rest on the page's clock. The look-up alone let an order pass that was placed from elsewhere just after it. So an order that appears later counts as the page's own only if the site answers the doubted request with 200.

**Test.** `test_an_old_order_is_not_taken_for_a_try_that_got_no_answer`, and the two tests that begin with `test_a_503_makes_no`, in `tests/desk/test_console.py`.
