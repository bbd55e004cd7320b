# A narrow area was smeared

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Over a corridor of 18 km by 440 m, `change` marked 48% of the ground between identical scenes. Its mosaic was smeared along its length.

**Found by.** A tester of [an earlier fix](equal-scenes-showed-change.md), on real processes.

**Cause.** A tilted camera's shear was a share of the window's sides. In a narrow window each row lay hundreds of metres further along than the last, and resampling blended them.

**Fix.** In a window that is over twice as long as it is wide, the shear shrinks with the width.

**Test.** `test_a_narrow_area_is_not_smeared_if_it_is_captured_aslant`.

**Cost.** Captures of such windows, and all that is made of them, have other checksums in any fleet. So `overfly check` must be of the release that ran them.
