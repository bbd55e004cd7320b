# `change` marked wrong pixels after a cloudy mosaic or thin haze

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of `change` (model-run).

**How it showed.** `--since` a partly cloudy mosaic marked up to 1.4% of a felling that the mosaic had shown. On unchanged forest, haze with a tenth of a cloud's opacity marked 394 of 4,160 pixels.

**Cause.** Only a `change` [notes its margin beside cloud](a-look-was-judged-by-the-present-job.md) and is cut by it, so any other product was judged by the later job's margin. Haze that is too thin for the cloud mask counted as ground.

**Fix.** The sight of an ordered mosaic has its view and its size. The later job takes that capture again, masks and rectifies it, and so finds where the mosaic had data.
Any other look without a margin, such as an earlier release's, surely saw what lay four pixels from cloud, and surely missed what lay under it. A pixel in between is compared both ways, and has data only if the verdicts agree.

Where haze explains a difference between two scenes, there is no data. The first rule for that [hid real clearings](a-grey-clearing-was-taken-for-haze.md).

**Not taken.** Cutting mosaics by the rule of `change` would take ground out of every mosaic. Noting each step's size in the product would change every mosaic's checksum.

**Tests.** In `tests/imaging/test_change.py`: `test_a_change_since_any_mosaic_neither_denies_nor_repeats_a_change`, `test_haze_of_any_thickness_on_either_side_marks_no_unchanged_ground`, and two former expected failures.
The first had no wrong pixel in a trial of 30 seeds for each of three kinds of product.

**Cost.** A history keeps up to three more numbers for each capture. After an unsure look the past is made twice, and a change from before that look, beside its cloud, reads as no data and then as no change.
A slight real change towards a brighter, whiter colour has no data. A mosaic is made again with the fleet's declared output ratios, so if its steps yielded other sizes, pixels on the edges of its holes may be misjudged. That was not measured.
