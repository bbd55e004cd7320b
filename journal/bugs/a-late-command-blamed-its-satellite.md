# A late command was put down to its satellite

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** a simulated day of Kestrel with churn.

**How it showed.** `missed_access_window` named only a satellite that had had no fault.

**Cause.** The satellite logged every capture that it dropped as its own failure, also if the command came after the slot had begun.

**Fix.** It drops and reports such a capture, and logs no failure. Ground control logs `plan_broken`, as it does for a command that is lost, and names the command's route too.
The command could have carried that route, but each would then be longer.

**Test.** `test_a_window_that_a_late_command_misses_is_not_put_down_to_the_satellite`.

**Cost.** The job is first named when ground control notices, which on Kestrel is up to five minutes later.
