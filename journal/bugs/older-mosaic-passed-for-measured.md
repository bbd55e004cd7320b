# An older mosaic without infrared passed for measured

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** An earlier version's mosaic of an RGB scene served as a scene. `change` reported a loss of 0.30 in NDVI over unchanged ground.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](change-between-unlike-scenes.md) trusted a new tag alone, and no mosaic that had been delivered until then has it.

**Fix.** A mosaic without the tag is compared with no other scene, and the job's reason says how to give it one. A sidecar does that, so the fleet's world stays the same.

The first fix judged such a mosaic by a sample of its pixels, and missed a narrow strip of green. No look at the pixels can be sure: measured bands may be equal, and resampling blends
a thin strip with its neighbours until they are not.

**Tests.** `test_a_mosaic_without_the_tag_is_compared_only_once_it_has_been_given_one`, `test_a_narrow_strip_of_green_in_a_mosaic_without_the_tag_is_not_compared`,
`test_a_mosaic_of_a_mosaic_without_the_tag_does_not_pass_for_measured`.

**Cost.** `change` over a sound older mosaic fails until an operator has tagged it. So it does over a mosaic of the synthetic Earth, and over any 8-bit scene whose fourth and last band is described as `near infrared`.
