# A scene's bands, offset and date were guessed

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as outside 3 and 9. It was known in part, as K16.

**How it showed.** Red and blue were swapped, a dark lake kept Sentinel-2's offset in, and near infrared that was marked as alpha was dropped.

**Cause.** [The earlier fix](scenes-were-misread.md) kept defaults, and guarded them with providers' file names and percentiles.

**Fix.** The defaults and those guards are gone. What neither the file nor the fleet file states is refused, with lines to paste. A file's name gives only its date. Pixels can refute what is stated, but settle nothing. Two inferences remain: bands 2, 3, 4 and 8 alone, or any with an 8A, are Sentinel-2's, and the only band of four without a colour has the one that is left, unless the others are the red, green and blue that programs write by default. A file that states a plausible falsehood is believed.

**Tests.** `tests/imaging/test_scenes.py`, above all `test_bands_that_could_be_read_in_two_ways_need_their_key` and `test_dark_ground_does_not_settle_the_offset_of_sentinel_2`.

**Cost.** Scenes that loaded by luck need keys. Those may be added between starts of one data folder.
