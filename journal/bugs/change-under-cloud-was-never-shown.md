# A change that was first under cloud was never shown

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** User 1: 25 of 25 fellings read "no data, no change, no change" over three periods.

**Found by.** Independent testing of an analyst's work (model-run).

**Cause.** The baseline was the cloudless ground at the time of the last capture, whatever that capture had seen.

**Fix.** A capture carries up to 64 `earlier` looks, and the baseline from before them. `imaging/past.py` takes for each pixel the last look that had
daylight and no cloud near it. The same rule cuts the holes of the present, so a look counts just where its product had data. `Terms.since` gives a
job the looks of the one before it, for `--since` and for standing orders alike. Ground that none of 64 looks saw has no data.

**Failed attempts.** With one margin round cloud for all resolutions, and with only next neighbours kept apart, 8 of 30 seeds marked a few pixels
twice or never. Both distances now follow from the size of the inputs' pixels.

A scene's own cloud had no margin at first, and 2 to 6% of felled pixels were then marked twice or never. It now has one in a standing order and with
`--since KEY`, which costs those data among bright roofs. A lone product has none, so `--since` that product can mark a change beside its cloud again.
An expected failure shows that.

**Test.** `test_a_lasting_change_is_marked_once_by_the_first_period_that_sees_it` in `tests/imaging/test_change.py`. It keeps 6 seeds. In a trial with
30, 29 had no wrong pixel, and one saw no pixel twice and so was not judged.

**Cost.** Jobs, commands and what is kept of an expired job grow by up to 2 kB a tile. With up to eleven looks, a step of 4,096 pixels takes 14 to 21
ms, and took 2. Under seeded weather 27% of pixels have data, where 30% had.
