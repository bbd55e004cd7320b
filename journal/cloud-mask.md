# A cloud mask for real scenes

**The problem.** The first mask had fixed thresholds, which were chosen on the synthetic Earth. On a real forest with 4% cloud it
removed 38%. Nothing said what a count meant, so its result depended on how the user had scaled the scene to 8 bits. The target is to
agree with the labels on 90% of the cloudy and 90% of the clear pixels of scenes that it was not tuned on. **That is met on two
ordinary scenes, and missed on forty hard ones.**

## The scenes

None is in this repository. `python -m benchmarks cloud_mask FOLDER` takes them as GeoTIFFs. Cloud shadow counts as clear.

| set | scenes | from | used for |
|---|---|---|---|
| A | 80 of Sentinel-2, 16 places, all desert. A third of their cloud is thin | CloudSEN12, samples 0 to 79, put together from the patches in `qat/data` of the repository IoannouKon/cloudsen12-riscv-gemmini. Those were cut to favour thin cloud and shadow | tuning |
| B | 1 of Landsat 5, forest with cumulus | `tests/testfiles/landsat5.npz` of dlr-eoc/ukis-csmask | tuning |
| C | 40 of Sentinel-2, 8 other places: desert, dry farmland and snowy mountains | as A, samples 80 to 119 | test |
| D | 1 of Landsat 7, dry hills, and 1 of Sentinel-2, green farmland | as B | test |

Five unlabelled chips of a Slovenian forest (eo-learn's `REFERENCE_SCENES`) were looked at while tuning. The thresholds were fixed
before C and D were first scored, and have not been changed since.

## Results

Each cell is the agreement on cloud and on clear pixels, in per cent.

| mask | A | B | **C** | **D** |
|---|---|---|---|---|
| the first, with a reflectance of 1 at 400 counts | 28 / 99 | 77 / 96 | 25 / 96 | 65 / 97 |
| the first, at 640 counts, as in a usual true-colour picture | 80 / 68 | 95 / 30 | 81 / 59 | 88 / 51 |
| **haze against the scene's own clear land** (chosen) | 83 / 87 | 96 / 92 | **78 / 86** | **92 / 92** |
| `ukis-csmask`, as the plug-in in `examples/csmask` | 78 / 94 | 100 / 87 | 84 / 89 | 97 / 92 |

In D, the chosen mask has 88 / 94 on the Landsat scene and 99 / 90 on the other. In C it finds 86% of the thick cloud and 59% of the thin,
and the published model 93% and 60%. So thin cloud over bright ground is what four bands cannot tell, whatever the method. B and D are
that model's own test files, and it may have been trained on CloudSEN12.

## What else was tried

These were scored on samples of the tuning pixels alone.

| | on A | |
|---|---|---|
| the best fixed thresholds on haze and blue | 72 / 75 | the haze index of clear ground differs more between scenes than thin cloud adds to it |
| gradient-boosted trees on a pixel's bands, with whole places left out in turn | 72 / 71 | no better, for the same reason |
| the same, with the scene's own background and the neighbours | 83 / 84 | no better than one rule with five numbers |
| a linear model with a clear scene of the same place to compare with | 80 / 92 | a small gain, on the pixels that it was fitted to, and it needs a second image for each capture |

**Wrong guesses.** A count was first to be 1/500 of a reflectance. Cloud then saturates, and the published model found 83% of the thick cloud
where it finds 94% in the full range. At 1/400 it finds 93%. And without a least blue of 0.17, forest would be cloud beside bare soil, whose haze index is lower.

**The synthetic Earth had to follow.** Its land now lies on the line that real land does, with blue a constant above half of red. Clouds are found before
resampling, since a blend of sand and blue water has the colour of haze.

**Limits.** Snow and salt are taken for cloud. An even veil over a whole scene is taken for its clear ground, unless it is thick.
