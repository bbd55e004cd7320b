# An area narrower than a pixel vanished

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W13). A product of a road 100 m wide kept 21% of the pixels that the road touches.

**Found by.** The review at `3e71279`.

**Cause.** Resampling looks at a pixel's centre, which on an outline may lie outside what was captured. Clipping traced outlines
in steps, and so missed corners.

**Fix.** `imaging/rims.py` finds every pixel that an outline passes through. One that gets no data from its centre takes it from a
point of the outline. `change` looks up the past at that same point, and on a rim no longer wants more agreeing neighbours than
there are, which would have hidden every change along a road.

**Test.** `test_a_product_keeps_every_pixel_that_an_area_narrower_than_a_pixel_touches` in
`tests/imaging/test_areas_of_products.py`, and `test_change_along_a_narrow_road_is_not_taken_for_a_shifted_edge` in
`test_imagery.py`.

**Cost.** A `change` with outlines draws the past once more, at its input's resolution. Products with outlines have other bytes
than before, so `overfly check` cannot recompute those of an older record. Jobs without outlines are as they were.

**The overviews too.** They took every second pixel, so the quick look of a product 1,349 pixels across kept 189 of the 526 pixels
of its road, and called the rest cloud. An empty pixel of an overview now takes a pixel of the rim within it (`cog._levels`). The test
is `test_every_overview_and_so_the_quick_look_keeps_an_area_narrower_than_its_pixels`. Only products with outlines change.
