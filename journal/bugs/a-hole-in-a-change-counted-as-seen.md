# A hole in a `change` counted as seen

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of `change` (model-run).

**How it showed.** Felled ground read as no data in one period, and as no change in the next. That befell about 200 pixels of a scene with small clouds, an eighth of a scene with a tenth of small gaps, and all of a loss that had the colour of thin haze.

**Cause.** A later job worked out what a look had seen from its daylight and cloud. But a product has other holes too, which depend on its view and its baseline: the mask finds a speck in one capture and misses it in another.

**Fix.** The product notes the pixels that were in clear view and that it could not judge (`imaging/withheld.py`). The note goes into the look's `Sight`, and those pixels keep their baseline.
A hole is not noted if the baseline is to blame, as when there is none or it may be hazy, since that hole would then last for ever. Nor is one that noise explains.

**A failed attempt.** A loss with the colour of haze was marked once two scenes in a row showed it alike. On unchanged forest under patchy haze in each scene, that marked 145 to 366 of 4,160 pixels in a period, so it was taken out.

**Not taken.** A wider margin around all specks would take most of a town's data. To make each earlier product again would cost a `change` up to 64 times its work.
To mark a loss with the colour of haze in the second period over the same scene would mark all haze too, since the two have the same pixels.

**Tests.** `tests/imaging/test_withheld.py`. In twelve random series over scenes with specks and gaps, 3,194 pixels denied a felling before the fix and 114 after it. Those that repeated one fell from 10 to 1.

**Cost.** `Sight` and `Shot` have a new optional field, and a job may carry 128 kB of notes.

**A second fix.** A note that was too long had whole blocks, and the product had no data in those. Independent testing of the fix (model-run) showed what that cost: with pale spots on 12% of a forest,
11% of the product had data, where 88% had before. A product now loses nothing to its note. A block that has a marked pixel is left out of the note, so its holes count as seen, as all did before.

**Still open.** A pixel that lies partly in a scene's gap counts as wholly seen or wholly unseen, so some change there is still missed or repeated, mostly after an edit.
A loss to the colour of haze has no data for as long as the ground keeps that colour. A gain from it reads as no data, and then as no change. With one earlier scene nothing can tell it from haze that has lifted, and older scenes are not asked. All three are in `tests/known_issues/test_looks.py`.
A look from before 0.3.0 does not say which pixels beside a cloud it saw. The next product has no data where that matters, and the one after it takes those pixels for seen. To note them would leave the hole for ever.
