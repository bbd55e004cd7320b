# `change` by night reported lost vegetation

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed** (W12). `overfly order change --any-light` by night reported 42% of the tutorial's port as lost vegetation.

**Found by.** The review at `3e71279`.

**Cause.** A dark pixel has data, and an index of zero. In twilight the mask also misses cloud, which then looks bare too.

**Fix.** `change` has no data under a capture that was too dark for the mask (`Context.unlit`), and its quick look says so.
Refusing such jobs was not possible, since the reference day asks for no daylight.

**Test.** `test_change_has_no_data_where_it_was_too_dark_to_tell` in `tests/weather/test_weather.py`.

**Cost.** In a `dark` fleet, a tile that is captured with the Sun under 5° gives no change, nor does the strip in which it
overlaps a neighbour.
