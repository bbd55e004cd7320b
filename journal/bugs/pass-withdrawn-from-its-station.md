# A repair withdrew a pass that its satellite still pointed for

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B4). After an outage was announced, a satellite missed a booked pass in a run without faults.

**Found by.** The review at `3e71279`.

**Cause.** A station's schedule had only the passes of the current plan's transfers. It was told at once, and the satellite only
after the pass.

**Fix.** A plan lists the passes of earlier revisions that it is too late to recall. They stay reserved at both ends and on the
schedule, also under a new leader.

**Test.** `test_a_station_keeps_a_pass_that_its_satellite_cannot_be_told_to_give_up` in `tests/simulation/test_outages.py`.

**Cost.** A plan in the records has the new field `unrecalled`. Older plans are read without it. An antenna may stay booked for a
pass that carries nothing new.
