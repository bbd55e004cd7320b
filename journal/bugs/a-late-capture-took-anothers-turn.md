# A late capture took another job's turn of the camera

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 101300000, a job that no fault had touched got `missed_access_window`.

**Cause.** Another job's command came after its slot, and its capture began at once. The camera could not turn back in time for a command that came a moment later.

**Fix.** Where turns take time, a capture whose command is late, or that has been postponed, does not run outside its slot.

**Tests.** `test_a_capture_that_was_told_late_takes_no_turn_from_one_whose_command_is_still_to_come`.

**Cost.** Such a capture waits for a repair. One that is late through a pause or a lag of its own satellite still runs.
