# A plug-in could not fill the grid that it was given

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed** (B25). A plug-in that filled `context.grid_over(area, bytes_per_pixel=8)` failed its job for returning too much.

**Found by.** The review at `3e71279`.

**Cause.** A grid has at least 4,096 pixels, and the check on the size allowed four bytes for each.

**Fix.** The check also asks the context for the grid that goes with the result's own bytes per pixel.

**Test.** `test_a_plug_in_may_fill_the_smallest_grid_that_its_context_gives` in `tests/imaging/test_extensions.py`.

**Cost.** None.
