# A limit on cloud passed where there was no weather

**Mechanism.** Imaging. **Harm.** Wrong answer.

**The problem.** Outside a GRIB file's area the sky is clear, and outside its times the file repeats. So a job that asked for at most 20% of cloud over a place that the file lacks got its product at the first try,
and a study counted that as a clear look. A warning at the start did not make the result right.

**Options.**

- *Refuse the fleet at its start.* Every file ends at some time, so every fleet would need the key, and it would mean nothing.
- *Refuse the job as invalid.* Older records would then fail `overfly check`, which parses their jobs again, and the leader's loop would have to decode the file.
- *Refuse the job in the planner,* which has the file open for its forecast. We chose this. `repeats` and `clear_elsewhere` allow each rule again. They change no pixel, so they are no part of a fleet's world.

A capture without a limit is still taken anywhere, and is clear outside the file's area. So is the last try of a job that faults have pushed past the file's end: it meets the repeated weather.

**Other misreadings.** Of 22 files that ecCodes wrote in the forms of ERA5, IFS, GFS and ICON, five were read wrongly without a word.

| file | what was read | now |
|---|---|---|
| two forecasts for one time | the first in the file | the later forecast |
| an ensemble's spread before its mean | the spread, as 100% of cloud | the mean. Members that differ are refused |
| fractions that are labelled per cent | 1% at most | refused |
| two areas, or another variable on another grid first (two files) | every field on the first one's grid, since GDAL does not compare them | refused |

**What it cost.** About 100 lines, and one pass over the file's headers as it is opened.
