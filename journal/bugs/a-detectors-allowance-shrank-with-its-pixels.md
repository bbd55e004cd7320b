# A detector's allowance shrank with its pixels

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** A detector that was declared as its trial said, and found over 500 kB in a tile, failed at a coarser resolution.

**Found by.** A review of the project's own records (model-run).

**Cause.** Its allowance was a share of the input's bytes, but what a detector finds depends on the ground.

**Fix.** `overfly op try` states the size of the finds as `finds_mb`, if that is over the default, and each capture is allowed as much at any resolution.

**Test.** `test_a_detector_may_find_as_much_in_coarser_pixels_as_in_its_trial` in `tests/imaging/test_resolution.py`.
