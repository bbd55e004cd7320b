# Change between unlike scenes

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** `change` between a scene with near infrared and a later one without said that all vegetation had gone.

**Found by.** A tester of the clients.

**Cause.** Green stands in for a missing infrared, which was then compared with the real thing.

**Fix.** A step that looks back to a pixel of one kind of scene, where a later scene is of the other kind, fails its job with both names.
The look back does not know which later scene was captured, so all of them count. Refusing the fleet would have stopped those who order only mosaics.

A tester of that fix found two holes, on real processes. Two captures were compared unchecked where there was no earlier scene, so now all scenes count there.
And a mosaic calls its copy of green near infrared, which was then guessed from its pixels. The next tester showed that the guess was wrong over bright
ground, and it was always wrong over part of a mosaic of both kinds. So a product now says in a tag that green stood in, wholly or partly, and one of both kinds is compared with no other scene.

**Tests.** `test_change_does_not_compare_near_infrared_with_green`, `test_two_captures_of_unlike_scenes_are_not_compared`,
`test_a_mosaic_of_a_scene_without_infrared_has_none_either`, `test_a_bright_mosaic_without_infrared_has_none_either`,
`test_a_mosaic_of_both_kinds_of_scene_is_compared_with_neither`.

**Cost.** Such a job also fails if the unlike scene is still in its future, or if it is a plug-in that looks back and needs no infrared.
A mosaic counts as of both kinds even if one kind hid the other. One without the tag is [compared with no other scene](older-mosaic-passed-for-measured.md).
