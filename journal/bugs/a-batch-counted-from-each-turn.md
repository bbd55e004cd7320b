# A job in a batch started later than it had asked

**Found by** a review of the docs (model-run), as K24.

**How it showed.** In a long batch, a job's `not_before_s` counted from its turn.

**Cause.** The leader was told of the wait only as time that the first plan had to make up for.

**Fix.** A try says how long it has waited in its batch. The job's `submitted_s`, `start_s` and `due_s` count from before that.

**Tests.** `test_a_jobs_times_count_from_when_its_batch_came`.

**Cost.** `Admit` has one more field.
