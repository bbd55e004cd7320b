# A late command revived a job that had ended

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed (B3).** In a sparse fleet a command's second copy came over three hours after the delivery. The satellite took it in, and logged
a failure in a run without faults.

**Found by.** The review at `3e71279`.

**The cause.** A satellite forgot a job's end after three hours, and any command can take longer than that.

**The fix.** For three days it refuses each command that was planned before the end that it heard of. Not sending a slow second copy would have
mended only this case.

**The tests** are `test_a_command_that_comes_many_hours_after_the_end_of_its_job_is_refused` and
`test_the_second_copy_of_a_command_does_not_revive_a_job_that_ended_hours_ago`. The first report had one control site, which is now refused,
so that scenario has two stations side by side.

**The cost** is a key and a time in memory for each job that a satellite has served in three days.
