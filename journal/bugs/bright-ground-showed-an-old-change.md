# Bright ground showed an old change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two equal, cloudless scenes had bright patches of 100 m. In pixels of about 300 m, `change` marked 105 of 926 as grown, since an older scene was bare.

**Found by.** The mender of [an earlier bug](roofs-showed-an-old-change.md).

**Cause.** The cloud mask took the brightest pixels of the earlier scene for cloud, so they and their neighbours came from an older scene.

**Fix.** Where the capture's scene has at least seven eighths of that cloud's blue, the pixel and its neighbours are holes. This also holds for a given baseline.
Over darker ground, cloud is still filled from an older scene.

**Test.** `test_bright_ground_that_fills_much_of_a_pixel_shows_no_old_change`. `test_a_loss_shows_through_two_cloudy_scenes` guards the look through real cloud.

**Cost.** Holes at such ground, under thin haze over bright ground, and where both scenes have cloud. With a baseline, the capture's scene is read once more.
A lone pixel among the holes has no neighbours to vouch for it, so a shifted edge may be marked there: with 15% of bright ground, 5 pixels were, where 1,552 had been wrong. That is a known issue.
Bright ground that has since gone dark still looks just like a cloud that has passed, and is filled from an older scene.
