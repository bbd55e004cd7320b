# A detector missed the ships of a small tile

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** One order of 90 m found all five ships of a bay, and neither of a small anchorage.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** Every raster had at least 4,096 pixels, so that tile's were of 20 m. The detector's reach is in pixels.

**Fix.** A step with `pixel_m` has just those pixels. The desk states it for every order of a detector.

**Test.** `test_a_detector_sees_the_ordered_pixels_in_a_small_tile_too` and `test_a_built_in_recipe_has_the_ordered_pixels_anywhere`.

**Cost.** A small area at an ordered resolution has few pixels.
