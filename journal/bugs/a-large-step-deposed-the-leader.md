# A large step deposed the leader

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by.** Independent testing of readers under faults (model-run).

**How it showed.** A mosaic of 150 products of 22 MB ran at the leading site. With no fault, that site was taken for silent, and another was elected.

**Cause.** All the products were taken in step, and so were cut, signed and written in one turn of the site's loop. The step then read them all in one more.

**Fix.** A station's takings share a `Pace` of 16 MB for each turn, and so do its reads of inputs, which go on while the step's time runs. An output of over 128 MB is spooled, as a large capture is. A loop that keeps turning logs no late timer, so a taking that the pace has made late logs an `overrun` of its own. A first version counted from the task's start, and so called a wait for sites that were down an overrun.

**Tests.** `test_large_inputs_are_taken_and_read_in_turns`, `test_a_large_output_is_stored_in_turns`, `test_a_wait_for_sites_that_are_down_is_no_overrun` and `test_a_step_is_run_again_if_an_input_is_lost_while_it_is_read`.
