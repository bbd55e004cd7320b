# A large step crashed one site after another

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**Found by.** Independent testing of readers under faults (model-run).

**How it showed.** A mosaic of 200 products of 22 MB was admitted. Its site died with `OverflowError`, and so did each site to which a repair moved it.

**Cause.** A station sent all of a step's inputs to the step's process in one frame, whose length has four bytes. The output came back in the same way.

**Fix.** Inputs and outputs travel in slices of 1 MiB. A wider length would not have done, since the codec has the same limit for one input, and the copies would have held the loop up. Running out of memory would end sites in the same way. So a job is refused if a step would read or write over 32 GB, and it fails with that reason if a station lacks the memory for a smaller one.

**Tests.** `test_a_step_may_read_and_write_more_than_a_frame_holds`, `test_a_step_beyond_the_limit_is_refused` and `test_a_step_for_which_a_station_has_no_memory_fails_with_that_reason`.
