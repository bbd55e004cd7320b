# Cloud was measured beside the ground that was ordered

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A tile that was seen from 55 degrees stated 44.6% of cloud, and 70.3% of its product was holes. A limit on cloud went by the same figure,
so a clear tile could be captured again, and a cloudy one delivered.

**Found by.** Two testers of the clients' tools, one on real processes.

**Cause.** The mask counted every pixel of the camera's footprint, which in a slanted view is far larger than the tile. An item weighed each capture by the box around its outline.

**Fix.** Only pixels within the tile, or within the outline, count. An item weighs a capture by the area of its outline.

**Tests.** `test_the_cloud_of_a_capture_is_that_over_the_ground_that_was_ordered`, `test_a_capture_counts_towards_the_cloud_of_an_item_by_the_ground_within_its_outline`.

**Cost.** A product has its captures' cloud in its metadata, so checksums differ in a fleet with `[weather]`, and `overfly check` must be of the release that ran it.

**Holes.** A tester of that fix found an item that stated 48.3% of cloud where 9% was right, since a hole in an outline added to its area. The area is now
measured by the rule that clips the product: `test_only_the_ground_that_a_product_shows_counts_towards_the_cloud_of_its_item`.
