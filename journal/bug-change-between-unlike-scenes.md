# Change between unlike scenes

**How it showed.** `change` between a scene with near infrared and a later one without said that all vegetation had gone.

**Found by.** A tester of the clients.

**Cause.** Green stands in for a missing infrared, which was then compared with the real thing.

**Fix.** A step that looks back to a pixel of one kind of scene, where a later scene is of the other kind, fails its job with both names.
The look back does not know which later scene was captured, so all of them count. Refusing the fleet would have stopped those who order only mosaics.

A tester of that fix found two holes, on real processes. Two captures were compared unchecked where there was no earlier scene, so now all scenes count there.
And a mosaic calls its copy of green near infrared, so one whose two bands are equal over most of its ground counts as having none. One that was made of both
kinds of scene counts as the kind that covers more.

**Tests.** `test_change_does_not_compare_near_infrared_with_green`, `test_two_captures_of_unlike_scenes_are_not_compared`,
`test_a_mosaic_of_a_scene_without_infrared_has_none_either`.

**Cost.** Such a job also fails if the unlike scene is still in its future, or if it is a plug-in that looks back and needs no infrared.
