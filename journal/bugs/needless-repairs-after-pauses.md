# Pauses of the sites caused needless repairs

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed.** With every site paused for 25 s of each 30, six jobs had 26 repairs. The test had once allowed none, and then any number.
None cannot be had: a pause breaks a pass, and pieces in orbit then need another. A repair may also come before its job has lost anything, if its
plan needs a pass over a station that is missing them. But some repairs had neither cause.

**Found by.** A tester of an earlier fix, and its mender, tracing each repair.

**Cause.** There were two.

1. A station on a piece's way was taken to hold it until the piece was needed at its destination, and for good if that station had reported nothing.
   So after a lost pass, a repair booked the line for pieces that had never landed, and another repair had to follow.
2. A station whose passes failed counted as down. That broke plans which needed only its line or its processors, though its heartbeats still came.

**Fix.** A station holds only what it has reported, once it has had time to report the landing. And while stations lag, one that is heard loses only
its passes. A repair that is made for another reason still keeps clear of it.

**Test.** `test_sites_that_are_paused_again_and_again_cause_no_repair_but_for_a_lost_pass` judges each repair, and shows the first cause.
`test_a_lagging_station_whose_passes_fail_keeps_the_steps_whose_inputs_have_landed` shows the second.

**Cost.** A repair does not count on a piece that lands late at a station until that station has reported it. While stations lag, work at one whose
passes fail has the same patience as at any other.
