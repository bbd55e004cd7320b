# A closed line lost its corridor

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A route there and back with `--width-km 10` was reported as wholly delivered, with 4% of its corridor.

**Cause.** GEOS widens a closed line as a ring, and loses ground if that is flat or narrow.

**Fix.** A closed stretch is halved until its pieces are open. That holds for a polygon's rings too.

**Tests.** `test_a_line_that_ends_where_it_began_has_all_of_its_corridor` in `tests/orders/test_parts.py`.

**Cost.** A small ring is widened in two pieces.
