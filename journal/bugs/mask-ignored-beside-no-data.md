# A scene's mask was ignored beside a pixel without data

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A scene had its west half masked, and 25 black pixels. Of the masked half, 99% was delivered as ground.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** GDAL's warper uses a file's mask only if no pixel that it reads has the value for no data.

**Fix.** A scene with a mask is read through a VRT that has that value wherever the mask is 0.

**Test.** `test_a_mask_holds_beside_pixels_that_have_no_data`.

**Cost.** One more file to open for each read of such a scene. Products over it may have other bytes than before.
