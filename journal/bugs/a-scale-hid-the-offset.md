# A stated scale hid Sentinel-2's offset

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of [an earlier fix](scenes-were-guessed-at.md) (model-run).

**How it showed.** A stack of ESA's counts under Sentinel-2's name, with named colours and a scale, was read 0.1 too bright.

**Cause.** Only tags and band names still made the offset doubtful. Two test cases hid that, since they passed on the refusal for a missing scale.

**Fix.** A file name of Sentinel-2 or Landsat makes the offset doubtful too. It only leads to the refusal, and never gives a value.

**Not taken.** Asking every scene for an offset. GDAL writes an offset of 0 beside any scale, so that would refuse every fully stated file whose offset is 0.

**Tests.** `test_an_offset_that_sentinel_2_may_have_needs_its_key` and `test_a_scale_does_not_settle_the_offset_of_a_file_with_landsats_name` in `tests/imaging/test_scenes.py`.

**Cost.** A harmonised scene under such a name needs `offset = 0`. A stack with a scale and no trace of its sensor is still read with the 0 that its file has.

**A second fix.** GDAL also reports an offset of 0 for a file that has none, but the TIFF's own metadata tells the two apart. Counts whose scale came from the fleet file, a sidecar, a tag or another writer were read with that 0.
They are now refused until they have an offset: `test_counts_with_a_scale_and_no_offset_need_one`. So a fleet file that gave only `scale` needs `offset` too.

**What is left.** If GDAL is given only a scale, it writes an offset of 0 into the file. ESA's counts of felled ground are then the same bytes as counts of sand with a true offset of 0:
`test_esas_counts_without_a_trace_of_their_sensor_are_the_file_of_brighter_ground`. A reader must misread the first or refuse the second, and with it every scene that states an offset of 0. An expected failure shows that.
