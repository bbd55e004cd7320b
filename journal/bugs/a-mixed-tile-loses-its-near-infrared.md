# A tile of mixed scenes loses the near infrared that was measured

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** A tile shows one scene with near infrared and one without. Its fourth band is empty throughout. A large capture loses it even to a scene that is wholly hidden.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** A shot says once, for all of its pixels, that it lacks the band. A large capture must say so before any of its pixels is rendered.

**Fix.** A raster in which only some pixels lack the band states which, from the camera on, and each built-in step resamples that statement with the pixels. A large capture asks the scenes for each part as it is drawn.
See [stated pixels](../stated-pixels.md#near-infrared-for-each-pixel).

**Test.** `tests/imaging/test_mixed_scenes.py`: `test_a_tile_keeps_the_near_infrared_that_was_measured`, `test_a_hidden_scene_costs_a_large_capture_nothing` and `test_each_pixel_says_whether_it_has_near_infrared`.
