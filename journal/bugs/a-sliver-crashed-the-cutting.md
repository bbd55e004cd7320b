# A sliver crashed the cutting of an area

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A valid polygon of three positions in a row gave a traceback, or 503 from every site.

**Cause.** GEOS's `clip_by_rect` raises on such a polygon. Behind that lay a second fault: when an area was halved, the sliver's pieces became lines and were dropped, which lost them or left an empty part.

**Fix.** A row of tiles is measured on the polygons' rings. A polygon of no width is widened by a centimetre as it is read.

**Tests.** `test_a_sliver_is_covered` in `tests/orders/test_parts.py`. Of 151 random slivers, 87 crashed with only the first half of the fix, and none with both.

**Cost.** None is known.
