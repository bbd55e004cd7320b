# The check missed a loss that came before the slot (open)

**How it showed.** A job waited for daylight, with a slot on s-013 from 66,680 s. That satellite stopped for good at 17,651 s, and was named for the job at 47,145 s. No other could serve, so the job failed.
The check called that unexcused.

**Found by.** The swarm, seed 60921633. It fails alike at `4966c4d`.

**Cause.** `Dependencies.hit` looks for an overlap only up to the event. It extends a reservation backwards only for a job that was booked again.

**Fix.** None has landed. For a failed job, it should also accept a stopping fault that was in force at the event and overlaps a booked span before the deadline. A trial of that passed
the seed. It makes the check accept more, so it needs a test that a fault which ends before the span is still no excuse, and a review.

**Test.** `test_the_check_excuses_a_job_whose_only_satellite_was_lost_long_before_its_slot`, which is expected to fail.
