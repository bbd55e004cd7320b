# A forecast with a vanishing step crashed planners

**Mechanism.** Schedules and outages. **Harm.** Security hole, crash or hang.

**How it showed** (stress 5). A forecast with a `lat_step` of -5e-324 was stored, and each job with a limit on cloud then killed a planner.

**Found by.** Independent testing of crashes, hangs and overload (model-run).

**Cause.** Readers divide by a cell's height and width, and by the gap between two times. The check asked only that those were not zero.

**Fix.** Each has a least size. A stored forecast that fails the check counts as none, so a fleet that has one goes on.

**Test.** `tests/weather/test_odd_forecasts.py` puts odd numbers in every place, and reads each forecast that is taken.
`test_a_stored_forecast_that_cannot_be_used_counts_as_none` is in `tests/simulation/test_forecasts.py`.

**Cost.** Cells under a millionth of a degree, and times under a millisecond apart, are refused.
