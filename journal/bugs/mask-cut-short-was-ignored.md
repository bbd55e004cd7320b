# A mask that was cut short was ignored

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A scene had an empty `.msk`, or ended within its inner mask's directory. The fleet started, and delivered the masked half as ground.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** GDAL does without a mask that it cannot open, so the scene's last pixel could be read.

**Fix.** A `.msk` is checked as its scene is, and each file's chain of directories must end within it.

**Test.** `test_a_mask_that_is_cut_short_is_never_ignored`.

**Cost.** A few more reads at a fleet's start.
