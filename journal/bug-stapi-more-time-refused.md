# More time made a STAPI order fail

**How it showed** (W20). An order that fitted until midnight was refused when it was also allowed the night and a minute of the
next day.

**Cause.** With under two hours of light left, its start was put off until the next morning, though its deadline stayed. And since
a plan reaches only 30 hours beyond its start, an order that fitted on a later day was refused when it was allowed the days
before.

**Fix.** An order starts at the first daylight in its `datetime`, as the reference says. If it does not fit from then, each later
dawn is tried in turn.

**Test.** `test_an_order_that_fits_still_fits_with_the_night_and_a_minute_of_the_next_day` and the test after it in
`tests/api/test_stapi.py`.

**Cost.** An order that never fits is planned, and logged as refused, once for each day of its `datetime`, up to 30. An order at
dusk counts the night as latency.
