# A fine product showed change between equal scenes

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** With two identical scenes of small fields, a `change` product as fine as its input marked 2% of the ground as lost or gained. A finer one marked up to two thirds.

**Found by.** A tester of [an earlier fix](equal-scenes-showed-change.md).

**Cause.** Each step blurs or samples the present. The past is read straight from its scene, and so had detail that the present had lost.

**Fix.** A change is marked only if half of the threshold is left of it when both are blurred alike, over a few of the largest pixels that the capture has gone through.
So a real change keeps its outline and its value. An output that a step has enlarged notes those pixels in its header, for each capture. A product that is much coarser than its input is as before.
The synthetic Earth showed a few per cent too, but only after a step whose `output_ratio` is over 1. So only then is it treated likewise.

**Test.** `test_small_fields_do_not_change_between_equal_scenes_in_a_product_as_fine_as_its_input`, `test_small_fields_do_not_change_between_equal_scenes_if_they_are_enlarged`,
`test_a_small_loss_shows_in_a_fine_product_though_another_tile_is_coarse`, `test_the_synthetic_earth_does_not_change_in_no_time_if_a_step_enlarges_it`.

**Cost.** With the user's scenes or such a step, products may have other checksums, and a fine one takes a little longer. A faint change that is only a pixel or two of the input wide is not marked, nor are a gain and a loss that lie as close and cancel out.
Earlier releases skip the note in the header.

On the synthetic Earth, whose fields are as small as a pixel, a step that enlarges its input also lost 30 of 131 strong changes in one trial. Without such a step nothing has changed there, and up to 0.4% of the pixels can be marked in error.
