# Exports for ION and HDTN

**The problem.** An export that Overfly reads back proves only that Overfly agrees with itself.

**Neither program was run.** Debian 12 has no package of ION, and HDTN was not built. Their public source was read
instead: ION's `ionadmin.c` and `rfx.c`, and HDTN's `router.cpp` and `libcgr.cpp`, in versions that were at hand and
not in one named release.

| their rule | our export |
|---|---|
| ION wants nodes above 0, a rate above 0, and an end after the start | holds |
| ION takes a time of `0` for a hypothetical contact | the first second is written `+0`, after an `@` |
| ION ignores a contact that overlaps another of the same pair, or, in some versions, only touches it | over a day, the least gap is 10 s in `small.toml`, Kestrel and the Planet fleet; a `repoint_s` of 0 could close it |
| HDTN reads whole numbers, and takes 0 for any other time or node | all are whole |
| HDTN's router prefers `rateBitsPerSec` to `rate`, and looks only under `contacts` | holds |
| in the versions read, HDTN's route search reads only `rate`, and skips a contact of no volume | **did not hold**, so both rates are now written |

`tests/interchange/test_export.py` holds the export to these rules.

**Not known:** whether ION's default memory takes a plan of Kestrel's size, which is 411,366 one-way contacts a day.
