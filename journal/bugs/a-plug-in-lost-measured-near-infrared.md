# A plug-in lost the measured near infrared of a mixed tile

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A plug-in that passed on or resampled a tile of mixed scenes lost its fourth band throughout. Just outside that tile, it could show green that had been blended in.

**Found by.** A review of the code (model-run).

**Cause.** Nothing says where a plug-in moves a pixel, so whole tiles were emptied, and nothing beyond them.

**Fix.** A plug-in already ran with three other stand-ins for the band. Those now replace only the pixels that lack it, and the pixels of the result that then differ have no data. If none differs, one more run with the whole band changed tells whether the result's fourth band is near infrared at all. The first try changed only the mixed tiles for that, and took a plug-in that crops them away for one with a band of its own.

**Test.** `test_a_plug_in_keeps_the_near_infrared_that_was_measured_and_blends_no_green_in` in `tests/imaging/test_mixed_scenes.py`.
