# A plug-in's zeros became ones

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A mask with 1 for water and 0 for land said that all of the area was water, where 19% was.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** A GeoTIFF's no-data value holds for each band by itself, and ours was always 0. So every 0 in a pixel with data was raised to 1.

**Fix.** Values stay as they are. A raster in which 0 is a value gets the highest value that it does not use as its no-data value, or 256 in 16 bits if it uses all.
See [stated pixels](../stated-pixels.md).

**Test.** `test_a_zero_is_a_value_in_a_product_and_in_the_steps_that_read_it`.

**Cost.** A reader of such a product must take the no-data value from the file. One of 16 bits is twice as large.
