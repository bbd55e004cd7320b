# More time made a STAPI order fail

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W20). An order that fitted until midnight was refused when it was also allowed the night and a minute of the
next day.

**Found by.** The review at `3e71279`.

**Cause.** With under two hours of light left, its start was put off until the next morning, though its deadline stayed. And since
a plan reaches only 30 hours beyond its start, an order that fitted on a later day was refused when it was allowed the days
before.

**Fix.** An order starts at the first daylight in its `datetime`, as the reference says. If it does not fit from then, each later
dawn is tried in turn.

**Test.** `test_an_order_that_fits_still_fits_with_the_night_and_a_minute_of_the_next_day` and the test after it in
`tests/api/test_stapi.py`.

**Cost.** An order that never fits is planned, and logged as refused, once for each day of its `datetime`, up to 30. An order at
dusk counts the night as latency.

**Slow plans.** If one try took over 4 s to plan, the answer was 503. The client's next request began again from the first day, and
made a job with other times, so the leader did not take it for a repeat. Such a search, such a refusal and any later day were never
reached. A site now waits up to 60 s for each of STAPI's tries, or until it misses the leader. So a try that is lost on its way to
a leader that stays in touch costs 60 s in place of 4. The test is
`test_a_search_and_an_order_get_their_answers_though_each_try_is_slow_to_plan`.
