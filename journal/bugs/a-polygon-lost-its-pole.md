# A polygon lost its pole

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of an analyst's work (model-run), as user 9.

**How it showed.** Its parts stopped 20 km from the pole.

**Cause.** The ring was closed in longitude and latitude, and not over the pole.

**Fix.** A polygon that holds a pole is refused, in any coordinate system.

**Tests.** `test_a_polygon_never_loses_its_pole`.

**Cost.** Such an area must be redrawn.
