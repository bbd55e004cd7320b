# Many fields were merged, or outgrew their job

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** In a product of 529 fields, half of the pixels with data lay over 300 m outside them. A standing `change` of 441 fields failed in every period after two edits of its resolution, and `change --since` a mosaic of 729 fields was refused.

**Cause.** An outline was widened until it had 256 positions, though its job had room for more. Each sight repeated its tile's outline, with a budget for the tile and none for the job, so the job passed a request's 20,000 values.

**Fix.** An outline may have 1,024 positions if widening it by 20 m does not bring it down to 256, and a job's tiles share its 4,096 by need. A sight leaves out an outline that equals its capture's. The other outlines share what the request has left.

**Tests.** `test_hundreds_of_fields_are_captured_without_the_ground_between_them` and `test_a_change_of_many_fields_fits_in_a_request_after_any_edits` in `tests/orders/test_parts.py`.

**Cost.** Intricate areas have larger commands and other outlines, so repeating such an order of an earlier release may get 409. After an area is redrawn, old outlines become boxes sooner.

**The second fix.** Beyond about 250 fields in a tile or 900 in a job, fields were still merged: the outlines of 2,025 fields had six times their ground. Widening now stops at 300 m, and at a fifth of the narrowest gap between two polygons, though 45 m is always allowed.
A part whose outlines then do not fit in a job is halved, even within a tile, and an order that needs over 20,000 positions is refused.
The tests are `test_thousands_of_fields_are_captured_without_the_ground_between_them`, `test_a_ragged_edge_is_never_widened_into_its_bays` and `test_only_more_fields_than_an_order_can_outline_are_refused`.

**Its cost.** Such an area has more parts, and so more files. STAPI and `write_job`, which make one job, refuse it. A very ragged region that used to be rounded off by kilometres may be refused: a made-up coast of 9,300 km needed 17,926 positions.
Polygons that are under about 90 m apart may still be joined.

**The limit was too low.** Independent testing of the second fix (model-run) found real areas that it refused, and that `b34e4619` took. Norway from Natural Earth needs 23,093 positions,
Greece and Dalmatia from GSHHG 26,599 and 35,772, and 2,000 round fields 24,353. Outlines are still widened towards 20,000, but an order is refused only beyond 60,000, which take about 1.2 MB of the records.
