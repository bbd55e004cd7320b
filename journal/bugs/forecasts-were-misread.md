# Forecasts were misread, or refused for a false reason

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as outside 8 and 12, and two leads.

**How it showed.** Second-order packing gave uninitialised memory, a westward grid and a global one from 0.5 degrees were misplaced, and an old `.idx` hid times. Clear nights and reduced grids got wrong advice.

**Cause.** GDAL was trusted with all of those, values were clipped, and only four times were looked at for the unit.

**Fix.** The messages' headers are checked before GDAL opens the file, and what it would misread is refused with its cause. GDAL uses no index and turns no grid. A cover more than 2% out of its range is an error. The unit is doubted only if no time has a value above 1.

**Tests.** `tests/weather/test_grib.py`.

**Cost.** Second-order and westward files must be converted first.
