# A scene's mask of cloud was misread in four ways

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A mask in the fourth band of a picture hid all ground, and so did one that was NaN where clear. Scaled classes let thick cloud through. Landsat's flags without `values` were all cloud.

**Found by.** Independent testing with inputs like those of public reports (model-run).

**Cause.** GDAL calls any fourth band of 8 bits alpha, NaN differs from itself, and nothing compared a mask's values with its keys.

**Fix.** The named mask is never taken for alpha, and NaN is no cloud. A start samples the mask. It refuses values that are not whole, classes without `values`, and bits in place of values.

**Test.** `test_a_mask_of_cloud_is_read_rightly` and `test_a_mask_of_cloud_that_refutes_its_keys_is_refused`.

**Cost.** A mask with marks other than 1 or 255 now needs `values`.
