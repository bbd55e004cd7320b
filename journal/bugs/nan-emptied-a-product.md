# A few NaN pixels emptied much of a product

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as outside 2.

**How it showed.** With 0.1% of a scene masked, 58% of a mosaic had no data.

**Cause.** GDAL warps by one value for no data, and averaged NaN into every pixel that it reached.

**Fix.** A float scene is read through a view in which every kind of missing pixel is NaN.

**Tests.** `test_nan_is_no_data_beside_whatever_else_is`.

**Cost.** Such scenes are read through a VRT. That was not timed.
