# An order was refused if its next daylight was over two days off

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** Independent testing as an analyst (model-run), as user 7.

**How it showed.** An order for Gothenburg on 4 January was refused, with a reason that blamed the satellites. With `--not-before 3d` it fitted.

**Cause.** Daylight was sought two days ahead, though a job may start 30 days ahead.

**Fix.** If those two days have none, the minutes around each later noon are tried, and the search begins again at the first day that has light. Trying every minute would cost 15 times as much for each capture in the polar night.

**Tests.** `test_a_job_starts_at_its_next_daylight_though_that_is_days_off`, and a seeded comparison with a search of every minute in `tests/orbits/test_light.py`.

**Cost.** Under half as much work again, only for a capture without daylight in two days.
