# A detector failed at the cost that its trial gave

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** The example `ships` was tried at 30 m, and an order of the same scene at 87 m failed for its size.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** The limit was a share of the input's bytes. A coarser capture has the same ships in an eighth of the bytes.

**Fix.** A detector may always return 500 kB for each capture, which is some thousands of points. Beyond that its `output_ratio` counts as before.

**Test.** `test_a_detector_may_find_as_much_in_coarser_pixels_as_in_its_trial`.

**Cost.** A runaway detector is stopped later.
