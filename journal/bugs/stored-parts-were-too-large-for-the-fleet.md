# Stored parts had become too large for the fleet

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** After the upgrade from 0.3.0, a standing order of three fields at 4 m failed in every period, since its one part would lose its resolution. After a change that shrank the stores, the desks cut new orders for the old ones until they restarted.

**Found by.** Independent testing of the operator's tools, and of shared tiles (model-run).

**Cause.** An order was cut only when it was placed or edited, and a desk read the fleet's facts only when it started.

**Fix.** Before each round of tries, `desk/sizing.py` holds the waiting parts against the fleet as it is, which a desk reads again if its copy is a second old. A part that is too large becomes its first piece, and the other pieces are added as last parts, so no job's key changes.
The size of a tile follows from the ordered resolution in the same step. A period is an order like any other, so standing orders need no rule or migration of their own. `--new` matches parts by their number only between periods that were cut alike.

**Test.** `tests/desk/test_sizing.py`.
