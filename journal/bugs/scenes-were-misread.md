# Scenes were misread without a word

**Mechanism.** Imaging. **Harm.** Wrong answer.

**The problem.** The reader knew a few names of bands, and fell back on a default for everything else. Bands named B2, B3, B4 and B8 swapped red and blue. In a stack of twelve bands a felling read
+0.06 where it is -0.62. Sentinel-2's offset of 1,000 counts made unchanged forest a loss, counts that were stored as floats gave an empty product, and a date with underscores lost to the time of the export.
Each default was applied to a file that had said something else.

**The rule.** The fleet file's `[[overfly.scene]]` comes first, and then what the file states. A default applies only to a file that says nothing, and is printed at the start. A file that says something
which does not settle the matter is refused, with the key to add.

**Options.**

- *Refuse every file that does not name its bands and scale.* That is the plainest rule, but `rio stack` and `gdal_merge` write neither, and the manual promised an order and a scale for such files. So the defaults stay for three or four bands.
- *One key for the whole folder.* A folder may hold scenes from before and after ESA's offset, or from two sensors. So a table names its files.
- *Take Landsat's published scale from its name.* Exports are often scaled already and keep the name, so the refusal gives the numbers instead.
- *Tell Sentinel-2's offset by the date or the baseline.* We built this first: a scene was refused if it named baseline 04.00 or later, or if the folder had scenes from both sides of January 2022.
  It was wrong both ways. ESA has reprocessed old scenes with the offset, harmonised copies keep their names, and a lone raw scene passed. What settles it is a value: ground that is darker than 0.1 cannot have had 0.1 added.
  A scene with no such ground is refused.

A sensor's band numbers are taken only if every sensor that could have written them gives the same reading. B1 to B4 may only count the bands.

**A second look.** Of 44 further files, written as providers and their tools write them, 19 gave a wrong picture without a word. Eight still do: each states nothing of the matter, or states it wrongly.

- We had preferred whichever sensor gave a near infrared, which was a guess. Sentinel-2's B2 to B5 were read as Landsat 8, with the red edge for near infrared. Now only `SR_B` or a name tells Landsat.
- Unnamed bands under a provider's file name were taken for red first, though a stack of B02, B03, B04 and B08 is the commonest of all.
- The key `bands` hid the file's own names, and with them the check for Sentinel-2's offset.
- A tag that outlived its offset gave reflectances of -0.07, and a mask in the fourth band was read as near infrared.

**What it cost.** About 400 lines, and a sample of 128 by 128 pixels of each scene at the start. A bright scene without a stated scale, such as one that is all cloud, now needs its key.
The keys are settings, and no part of a fleet's world, or a data folder whose scenes are now refused could never be opened again.

**Left open, and [fixed later](scenes-were-guessed-at.md).** A stack that has lost every name and tag cannot be told from one in the default order, or from one without an offset. Only the line at the start shows that.
