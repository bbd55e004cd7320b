# An order's parts overwrote each other

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the order desk (model-run), as desk 11, and of an analyst's work, as user 4. A download to `flood.tif` left one of three parts, and exited with 0.

**Cause.** Each part went to the path that was given, which was taken for a file by its suffix.

**Fix.** The user does not choose whether an area is cut, so this is no error. Several parts go into the folder `flood`. `download_parts`, which does not know the order, refuses one file for several.

**Test.** `test_no_part_overwrites_another_if_a_file_is_named`.

**Cost.** None.
