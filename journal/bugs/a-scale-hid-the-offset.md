# A stated scale hid Sentinel-2's offset

**Found by** independent testing of [an earlier fix](scenes-were-guessed-at.md) (model-run).

**How it showed.** A stack of ESA's counts under Sentinel-2's name, with named colours and a scale, was read 0.1 too bright.

**Cause.** Only tags and band names still made the offset doubtful. Two test cases hid that, since they passed on the refusal for a missing scale.

**Fix.** A file name of Sentinel-2 or Landsat makes the offset doubtful too. It only leads to the refusal, and never gives a value.

**Not taken.** Asking every scene for an offset. GDAL writes an offset of 0 beside any scale, so that would refuse every fully stated file whose offset is 0.

**Tests.** `test_an_offset_that_sentinel_2_may_have_needs_its_key` and `test_a_scale_does_not_settle_the_offset_of_a_file_with_landsats_name` in `tests/imaging/test_scenes.py`.

**Cost.** A harmonised scene under such a name needs `offset = 0`. A stack with a scale and no trace of its sensor is still read with the 0 that its file has.

**Why that cannot be mended.** ESA's counts of felled ground with only a scale, and counts of sand with a scale and a stated offset of 0, are written by GDAL as the same bytes:
`test_esas_counts_without_a_trace_of_their_sensor_are_the_file_of_brighter_ground`. A reader must misread the first or refuse the second, and with it every scene that states an offset of 0. An expected failure shows what is left.
