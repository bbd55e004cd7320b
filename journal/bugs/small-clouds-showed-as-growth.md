# Small clouds in an earlier scene showed as growth

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A twentieth of an earlier scene of forest was cloud, in specks smaller than a product's pixel. `change` marked 29% of the unchanged forest as grown.

**Found by.** A tester of the clients' tools, reading the code.

**Cause.** The scene was averaged to the product's pixels before its cloud was looked for. The blend passed for thin vegetation.

**Fix.** Cloud is also looked for in a finer reading of the scene. A pixel whose NDVI it shifts by over a third of the threshold is left out.
A change of all the few pixels that are left between such ones is not taken for a shifted edge.
Averaging only the ground between the clouds would leave fewer holes, but would take bright roofs out of the past and not out of the present.

**Test.** `test_clouds_that_are_smaller_than_a_pixel_in_the_earlier_scene_are_no_change`, `test_a_loss_shows_in_all_that_is_left_between_small_clouds`.

**Cost.** Up to a second more for each tile and scene that `change` looks back to, and other checksums. Among small clouds it has no data. For bright roofs, see [the next bug](roofs-showed-an-old-change.md).
