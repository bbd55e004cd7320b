# An output that had nowhere to go failed its job for being too large to travel

**How it showed.** Three plug-ins in a row each returned 3.9 times their declared size, within a `size_limit` of 4, and a fourth shrank the result on the same satellite.
With `byte_scale` 70 the job failed at the third, with no fault. An earlier version delivered it.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](bug-plug-ins-outgrew-the-radios.md) judges every output as it is made, since a spare or a repair may have to move any.

**Fix.** In a fleet with plug-ins, radios and stations take a piece of the size that a node kept before that fix, which is eight times what a radio took. A step reads as much beyond its plan.
The bound on what a step reads fails an output as it is made only if its plan has a reader on another node.

Keeping such an output on its satellite was built first, and dropped. The planner often hands the next step to a neighbour, which it must decide before any real size is known, and the output could have had no spare.

**Test.** `test_an_output_that_no_radio_takes_fails_no_job_if_it_is_shrunk_where_it_was_made`, and `test_a_fleet_with_plug_ins_carries_a_piece_that_they_have_grown` on real sockets.

**Cost.** In such a fleet, a member that has been taken over can make another node gather a message of about 260 MB, where it was about 33. A fleet without plug-ins keeps the old limits.
Growth along a chain has no bound and memory has, so a step that is past [the wider limits](../docs/extending.md) still fails, at once and with its remedy.
