# A VRT put a far site off the map

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** Of sites at 100°W, 10°E and 100°E, the last was at 260°W.

**Cause.** Each part was moved to within 180° of the first.

**Fix.** Parts are moved only if they all lie within 30°, as one region across the antimeridian does. The narrowest box would not do, since it puts one of two sites at 100°W and 100°E at 260°E.

**Test.** `tests/imaging/test_distant_parts.py`.
