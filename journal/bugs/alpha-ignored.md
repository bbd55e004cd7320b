# A scene's alpha band was ignored

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed** (W15). A capture showed the colour that a scene has under its transparency, and not the earlier scene.

**Found by.** The review at `3e71279`.

**Cause.** `Scene.read` told GDAL only of the value for no data.

**Fix.** It also names the alpha band, unless that band is described as near infrared.

**Test.** `test_a_capture_shows_the_earlier_scene_where_the_later_one_is_transparent` in `tests/imaging/test_imagery.py`.

**Cost.** None.

**The fix at first hid too much.** GDAL drew only pixels that were nearly opaque for their type, so a scene of 16 bits whose alpha is
255 vanished whole. Now only an alpha of 0 hides a pixel. The test is `test_only_an_alpha_of_zero_hides_a_scene`.
