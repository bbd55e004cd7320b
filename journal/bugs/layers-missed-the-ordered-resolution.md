# A plug-in's layers missed the ordered resolution

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Eight layers of floats that were ordered at 40 m came at 112 m.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** The resolution followed from a count of bytes, at four for every pixel.

**Fix.** The plug-in declares `pixel_bytes`, which its trial prints. The job states the resolution, and a coarser result fails. See [stated pixels](../stated-pixels.md).

**Test.** `test_a_product_has_the_ordered_pixels_and_the_values_that_its_plug_in_keeps`.

**Cost.** Such an order captures as much as it really needs, here eight times as much as before.
