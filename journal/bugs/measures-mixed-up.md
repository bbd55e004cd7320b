# Built-in steps ignored what a fourth band measures

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A mosaic of two rasters with different scales gave one of them wrong values. One of a change map and a picture passed either off as the other.
`change` of an index reported a change on ground that had none, and `cloud_mask` took colours for cloud.

**Found by.** A tester of the clients' tools.

**Cause.** A mosaic took the measure, scale and offset of its last input. The other two took every fourth band for near infrared.

**Fix.** A mosaic brings its inputs to one scale, or names its band `unlike measures`. `change` counts such an input as no data, and the mask leaves it as it is.
The job is neither refused nor failed, since the contract lets any step read any other.

**Tests.** `test_a_mosaic_keeps_the_values_of_inputs_whose_scales_differ`, `test_a_mosaic_of_unlike_measures_does_not_pass_one_off_as_the_other`,
`test_neither_change_nor_the_mask_takes_another_measure_for_near_infrared`.

**Cost.** Such products have other bytes than before, and a `change` of nothing but such inputs is empty. A shared scale is coarser than each input's own.
