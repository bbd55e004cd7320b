# Bright roofs showed an old change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two equal, cloudless scenes had bright roofs on 6% of their ground. `change` marked 99% of it as grown, since an older scene was bare.

**Found by.** A tester of an earlier fix.

**Cause.** The search for [small clouds](small-clouds-showed-as-growth.md) took roofs for clouds, and the pixels that they spoilt came from an older scene.

**Fix.** Specks that the next or the previous scene has at the same places are ground. Any others leave a hole, and no older scene fills it.

**Test.** `test_bright_roofs_are_compared_with_the_scene_before_and_no_older_one`, `test_a_loss_shows_among_roofs_that_an_older_scene_has_too`, `test_specks_that_no_other_scene_has_are_holes`.

**Cost.** Where a scene has specks, its neighbours in time are read finely too. Roofs that neither of them shows leave holes, as when a town is in the first scene and gone in the second. That is a known issue.

Small clouds in the earlier scene now leave holes too, where an older scene filled them. With 3% of such cloud over unchanged fields, a second look found data in 65% of the pixels, and 0.6% marked as grown where none had been.
The fix stays, since the old bug marked 99%. That is part of the known issue of the scraps between holes.

**A later attempt.** The ground between such specks was read finely, and its mean taken as the past. That showed the loss in 621 pixels, where the expected failure asks for over 900.
But a roof and a small cloud can have the same counts, and a cloud has haze around it. With such clouds on 3% of unchanged forest, 51 pixels were marked, against 14. So the holes stay.

**The fix for the earlier scene.** Its specks are now treated as [gaps](gaps-in-a-scene-showed-change.md): a pixel's difference comes from the ground that is clear in both scenes, whether the specks are roofs or cloud.
The haze around clouds, which undid the attempt above, has [its own rule](change-marks-pixels-after-a-mosaic-or-thin-haze.md). That showed the loss in 887 of the 888 pixels that the product had without any roofs.
The rest lay on the scene's edge, where a job of one's own steps cut out partly covered pixels. A past that is made alike needs no such holes, and an ordered `change` already had none, so they are gone.
The tests are `test_a_loss_shows_among_roofs_that_no_other_scene_has` and `test_small_clouds_with_hazy_edges_mark_no_unchanged_ground`.

**Still open.** Roofs or sand in the captured scene leave no data. Among 5% of roofs, the cloud mask leaves 40% of a mosaic, and it cuts out wide sand altogether.
In a trial without the search for blended cloud, `change` marked the loss on 34% of that ground. But that search is all that keeps small clouds from being marked, and it was not replaced:
specks that another scene shares may lie under a cloud of that scene, and to add the present's specks to the past would weaken a real change until it read as none.
`test_a_loss_shows_among_roofs_that_are_still_there` is expected to fail.
