# `change` found changes between equal scenes

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** With two identical scenes of small fields, 17% of the ground was marked as lost or gained. Where only the near infrared of the later scene had no data, all forest was marked as lost.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** The past is read from a scene as the mean of each pixel's ground, but the present was sampled at the pixel's centre. And a pixel was a hole only if all of its bands had no data.

**Fix.** In a fleet with its own scenes, `change` resamples its inputs as it does a scene. A pixel is a hole if any band has the `nodata` that its scene declares.

**Test.** `test_fields_that_are_smaller_than_a_pixel_do_not_change_between_equal_scenes`, `test_a_pixel_that_lacks_one_band_is_a_hole_and_no_loss`.

**Cost.** `change` resamples once more in such a fleet, and its products have other checksums. A scene that declares 0 as `nodata` now has holes where one band is truly 0; give it a mask instead.
