# A polygon with a sliver gave a traceback

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed** (C34). `overfly order` ended in an error of GEOS for a valid polygon with a crack a few centimetres wide.

**Found by.** The review at `3e71279`.

**Cause.** Simplifying the widened outline made its ring cross itself, and the next intersection raised.

**Fix.** A simplification that is not valid is not used. The outline is then widened further, if it has too many positions.

**Test.** `test_a_polygon_with_a_crack_of_a_few_centimetres_is_covered` in `tests/orders/test_areas.py`.

**Cost.** None.
