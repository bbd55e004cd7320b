# A GFS file gave a clear sky

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed** (W14). A GFS file with all its levels gave a clear sky everywhere.

**Found by.** The review at `3e71279`.

**Cause.** GFS has `TCDC` for each pressure level, beginning at 50 hPa, and the first band of each time was taken.

**Fix.** Only a field of the entire atmosphere or the surface counts, and one of a moment goes before a mean over hours. A file
with neither is refused.

**Test.** `test_the_cover_of_one_layer_is_not_taken_for_that_of_the_whole_sky` in `tests/weather/test_weather.py`.

**Cost.** A file that has only single layers is now refused.
