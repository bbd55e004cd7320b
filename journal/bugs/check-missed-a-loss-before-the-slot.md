# The check missed a loss that came before the slot

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** A job waited for daylight, with a slot on s-013 from 66,680 s. That satellite stopped for good at 17,651 s, and was named for the job at 47,145 s. No other could serve, so the job failed.
The check called that unexcused.

**Found by.** The swarm, seed 60921633. It fails alike at `4966c4d`.

**Cause.** `Dependencies.hit` looks for an overlap only up to the event. It extends a reservation backwards only for a job that was booked again.

**Fix.** The fault took away what the job had booked, so by promise 5 the check was wrong. `Dependencies.took_slot` accepts one more case. The job failed, its last plan was made by the time of the event,
and a fault that stops the node or its contacts held from the event into that plan's reservation there, which began before the deadline and the job's end.

**Test.** `test_the_check_excuses_a_job_whose_only_satellite_was_lost_long_before_its_slot`, and `test_a_fault_that_lasts_into_the_slot_of_a_failed_job_is_an_excuse`, which breaks each condition in turn.

**Cost.** None.
