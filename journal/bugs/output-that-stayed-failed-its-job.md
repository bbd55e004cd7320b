# An output that had nowhere to go failed its job for being too large to travel

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** Three plug-ins in a row each returned 3.9 times their declared size, within a `size_limit` of 4, and a fourth shrank the result on the same satellite.
With `byte_scale` 70 the job failed at the third, with no fault. An earlier version delivered it.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](plug-ins-outgrew-the-radios.md) judges every output as it is made, since a spare or a repair may have to move any.

**Fix.** In a fleet with plug-ins a step reads about 255 MB beyond its plan, and that bound fails an output as it is made only if its plan has a reader on another node.
An output whose pieces no radio takes still fails its job. Two fixes for that were built and dropped:

- Keeping it on its satellite. The planner often hands the next step to a neighbour, which it must decide before any real size is known, and the output could have had no spare.
- Radios that take eight times as much. [Such pieces were never stored](grown-piece-was-never-stored.md).

The whole fix was to [cut pieces by their real bytes](../pieces-by-real-bytes.md).

**Test.** `test_an_output_that_no_radio_takes_fails_no_job_if_it_is_shrunk_where_it_was_made`.

**Cost.** A step in such a fleet may take more memory. One that is past [the limits](../../docs/extending.md) fails at once, and names its remedy.
