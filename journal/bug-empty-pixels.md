# A small job took gigabytes of its host

**How it showed** (C4). A job of 22 MB took 3.7 GB of its host, through twelve mosaics of two specks 300 km apart.

**Cause.** The empty pixels between tiles count in no size or quota, and were limited only for each step. A mask of several inputs
also held all of its masked pictures at once.

**Fix.** Admission adds up the empty pixels that a job's steps go over (`imaging/extent.py`), and refuses more than four times
what one step may have. That bounds the time as well as the memory. Giving a step fewer would have made the resolution depend on
the area's shape. The mask now paints one input at a time.

**Test.** `tests/simulation/test_empty_pixels.py`.

**Cost.** Such jobs are refused, with a reason. No recipe is, since each has at most two such steps. A job at the limit can still
take about a gigabyte.
