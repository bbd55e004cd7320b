# An older mosaic without infrared passed for measured

**How it showed.** An earlier version's mosaic of an RGB scene served as a scene. `change` reported a loss of 0.30 in NDVI over unchanged ground.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](bug-change-between-unlike-scenes.md) trusted a new tag alone, and no mosaic that had been delivered until then has it.

**Fix.** A mosaic without the tag is judged by a sample of its pixels, when a step first needs to know, and never as a node starts. If its infrared repeats its green
on all clear ground, however bright, it has none. If it does so throughout some patch of 8 by 8 samples, it is of both kinds.

**Test.** `test_a_mosaic_without_the_tag_is_judged_by_its_pixels`.

**Cost.** An older mosaic with measured infrared has no tag either ([a new one has](bug-measured-mosaic-passed-for-green.md)), so a step over one reads up to 256 by 256 samples more. If its two bands are truly equal throughout a patch,
a job that compares it fails. In an older mosaic of both kinds, a strip of green that is narrower than a patch goes unseen.
