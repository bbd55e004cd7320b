# The ground between a capture's clouds showed change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two thirds of the later of two equal scenes of small fields lay under small clouds. `change` marked 3% of the rest as lost or gained.

**Found by.** A reviewer of [an earlier fix](small-clouds-showed-as-growth.md), which had made it worse by trusting lone pixels.

**Cause.** The present was the mean of the clear part of a pixel, and the past that of all of it.

**Fix.** For a pixel that an input covers only in part, the past is read at the input's resolution, and both are averaged over the same ground.

**Test.** `test_the_ground_between_a_captures_clouds_is_compared_with_the_same_ground`.

**Cost.** With the user's scenes, `change` reads the past twice for an input with holes, and resamples three times more. Its products have other checksums.
