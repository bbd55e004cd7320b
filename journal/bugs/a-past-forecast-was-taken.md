# A forecast that was all in the past replaced a good one

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), by reading.

**How it showed.** Such a forecast was refused as a GRIB file, but taken as JSON.

**Cause.** Only the reader of GRIB files looked at the times.

**Fix.** The site checks the times of every forecast.

**Tests.** `test_a_forecast_that_is_all_in_the_past_changes_nothing`.

**Cost.** None.
