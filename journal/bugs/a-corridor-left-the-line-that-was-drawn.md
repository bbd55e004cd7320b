# A corridor left the line that was drawn

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** The middle of a leg of 520 km at 68°N was ordered 6.5 km to the south.

**Cause.** The map's lines are straight in Mercator, and those of GeoJSON in degrees.

**Fix.** Each drawn leg, also of a polygon, is halved until the two differ by under 5 m.

**Test.** `test_a_corridor_follows_the_line_that_was_drawn`.
