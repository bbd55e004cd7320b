# A job in a batch started later than it had asked

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** a review of the docs (model-run), as K24.

**How it showed.** In a long batch, a job's `not_before_s` counted from its turn.

**Cause.** The leader was told of the wait only as time that the first plan had to make up for.

**Fix.** A try says how long it has waited in its batch. The job's `submitted_s`, `start_s` and `due_s` count from before that.

The first version measured the wait in wall time, and converted it at the clock's latest speed. On a clock that had been slowed meanwhile, a job could start before it should. Independent testing (model-run) saw jobs dated up to 52 s too early, which this would explain. The wait is now read from the mission clock.

**Tests.** `test_a_jobs_times_count_from_when_its_batch_came` and `test_a_wait_in_a_batch_is_read_from_the_mission_clock`.

**Cost.** `Admit` has one more field.
