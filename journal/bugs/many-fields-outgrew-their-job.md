# Many fields were merged, or outgrew their job

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** In a product of 529 fields, half of the pixels with data lay over 300 m outside them. A standing `change` of 441 fields failed in every period after two edits of its resolution, and `change --since` a mosaic of 729 fields was refused.

**Cause.** An outline was widened until it had 256 positions, though its job had room for more. Each sight repeated its tile's outline, with a budget for the tile and none for the job, so the job passed a request's 20,000 values.

**Fix.** An outline may have 1,024 positions if widening it by 20 m does not bring it down to 256, and a job's tiles share its 4,096 by need. A sight leaves out an outline that equals its capture's. The other outlines share what the request has left.

**Tests.** `test_hundreds_of_fields_are_captured_without_the_ground_between_them` and `test_a_change_of_many_fields_fits_in_a_request_after_any_edits` in `tests/orders/test_parts.py`.

**Cost.** Intricate areas have larger commands and other outlines, so repeating such an order of an earlier release may get 409. After an area is redrawn, old outlines become boxes sooner.

**Still open.** Beyond about 250 fields in a tile, 900 in a job or 5,000 in an order, fields are still merged. `test_thousands_of_fields_are_captured_without_the_ground_between_them` is expected to fail.
