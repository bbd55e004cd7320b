# Small clouds in a capture show as a loss

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Unchanged forest had clouds of 100 m on a twentieth of its ground. After `cloud_mask`, `change` marked 103 of 828 pixels as lost. With clouds of 25 or 50 m it was nearly a third.

**Found by.** The mender of [another bug](bright-ground-showed-an-old-change.md), in process.

**Cause.** Probably the camera: it blends such a cloud with the ground, and the blend is too dark for the mask. That has not been traced.

**Still open.** No fix was tried. [In an earlier scene](small-clouds-showed-as-growth.md) the finer pixels can be read, but a step has only the capture's.

**Test.** `test_clouds_that_are_smaller_than_a_pixel_of_the_capture_are_no_loss`, which is expected to fail.
