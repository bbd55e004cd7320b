# Equal scenes showed change in a tile that they cover in part

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** With two identical scenes of small fields in a corner of a tile, 7% of their ground was marked as lost or gained.

**Found by.** A tester of [an earlier fix](equal-scenes-showed-change.md).

**Cause.** GDAL judges how far to average from the size of what it reads, as if that filled the whole grid. So the past was sharper than the present.

**Fix.** Each read of a scene tells GDAL how many of the scene's pixels go to one of the grid's, as measured at the grid's centre.

**Test.** `test_small_fields_do_not_change_between_equal_scenes_that_cover_a_part_of_the_tile`.

**Cost.** Captures of the user's scenes, and all that is made of them, may have other checksums. So `overfly check` must be of the release that ran them.
