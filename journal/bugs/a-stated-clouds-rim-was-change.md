# The rim of a stated cloud was marked as change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two scenes of the same forest with pixels of 60 m and a correct band of cloud were ordered at 10 m. Of 100,417 compared pixels, 1,611 were marked as lost or gained.

**Found by.** Independent testing of products (model-run).

**Cause.** A scene's colours are enlarged bilinearly, so a cloud's colour reaches half of a scene's pixel into clear ground. Its mask was enlarged by the nearest pixel.

**Fix.** Where a scene is enlarged, its stated cloud is widened by half of its pixel. So such a product has a little more cloud than the scene states.

**Test.** `test_the_rim_of_a_stated_cloud_is_no_change_in_an_order_that_is_finer_than_the_scene` in `tests/imaging/test_haze.py`.
