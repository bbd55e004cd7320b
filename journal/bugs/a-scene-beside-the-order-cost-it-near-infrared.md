# A scene beside the ordered ground cost a product its near infrared

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** An area lay 500 m inside a scene of four bands, with an older one of three around it. Its fourth band was empty, and a plug-in for NDVI failed.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** The capture asked whether its whole slanted footprint showed such a scene.

**Fix.** Only the window counts, with one pixel around it. Ground beyond that which lacks the band is cut out of the capture, so that no step blends its green in.

**Test.** `test_a_scene_around_the_ordered_ground_costs_it_nothing`.
