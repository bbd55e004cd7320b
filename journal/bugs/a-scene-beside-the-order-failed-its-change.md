# A scene beside the ordered ground failed its change

**Mechanism.** Imaging. **Harm.** Other broken promise.

**Found by** independent testing of the fixes to mixed scenes (model-run).

**How it showed.** An area lay 500 m inside two scenes of four bands, over an older base map of three. Its mosaic had near infrared, and its `change` failed with "the scene base has no near infrared".

**Cause.** `change` repeats the steps of the present on the past, over the camera's whole footprint. The imagery refused any scene without near infrared that showed anywhere in it.

**Fix.** `change` asks for the ground of one shot. Such a scene is then an error only within that shot's outline, and is treated like cloud around it. A pixel of the present into which it was blended has no data, with the reason 4.

**Test.** `tests/imaging/test_mixed_scenes.py`: `test_a_scene_around_the_ordered_ground_does_not_fail_its_change` and `test_a_change_needs_near_infrared_just_within_its_outline`.
