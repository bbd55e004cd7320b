# A small job took gigabytes of its host

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed** (C4). A job of 22 MB took 3.7 GB of its host, through twelve mosaics of two specks 300 km apart.

**Found by.** The review at `3e71279`.

**Cause.** The empty pixels between tiles count in no size or quota, and were limited only for each step. A mask of several inputs
also held all of its masked pictures at once.

**Fix.** Admission adds up the empty pixels that a job's steps go over (`imaging/extent.py`), and refuses more than four times
what one step may have. That bounds the time as well as the memory. Giving a step fewer would have made the resolution depend on
the area's shape. The mask now paints one input at a time.

**Test.** `tests/simulation/test_empty_pixels.py`.

**Cost.** Such jobs are refused, with a reason. No recipe is, since each has at most two such steps. A job at the limit can still
take about a gigabyte.

**Three more holes**, each with a test in the same file:

- A step that also read a tile on another continent counted for nothing, though it unpacked all its inputs' empty pixels, which
  took up to 1.9 s a step. A step now counts for its inputs' empty pixels if they are more than its own.
- A mask of 400 captures, 22 MB in all, drew each at the size of all, and took 9.9 s. Each is now enlarged at most 32 times. A mask
  that enlarged an input more than that has other bytes than before, so `overfly check` cannot recompute it for an older record.
- The count held up the leader for up to 0.28 s, for a job of 500 steps. It now lets other work run after every 64 steps.

**`change` went over its whole output for each input.** For 400 tiles, 22 MB in all, that took 3.9 s of processor time. It now goes over only what each
input has painted, takes 0.5 s, and yields the same bytes. The test is `test_a_change_of_many_tiles_does_not_go_over_all_of_them_for_each`.

400 captures of one place are each drawn over the whole output, by nature. With an output of 22 MB, that took about 20 s for `change` and 10 s for `mosaic`.
Nothing kills a node for that: a satellite logs an `overrun`, and a station's watch counts a process that computes as alive.
