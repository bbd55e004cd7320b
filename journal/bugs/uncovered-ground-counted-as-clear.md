# Ground without data thinned an item's cloud

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** One tile was overcast, and the fleet's scenes did not cover the other. All of the product's data was cloud, and its `eo:cloud_cover` was 50.

**Found by.** A tester of an earlier fix, reading the code.

**Cause.** A capture's cloud is a share of its data, but the item weighed it by all the ground that was ordered.

**Fix.** A capture that lacks some data notes for what share it has any, and weighs that much.

**Test.** `test_ground_that_no_scene_covers_does_not_count_towards_the_cloud_of_an_item`.

**Cost.** Such a capture has a `data_share` in its metadata. So checksums differ in a fleet with `[weather]` and its own scenes, and `overfly check` must be of the release that ran it.
The items of earlier products stay as they were.
