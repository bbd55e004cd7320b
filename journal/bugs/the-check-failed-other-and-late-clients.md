# The check failed a run for another client's job, or for clients that started late

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** A job that was sent by hand during a recorded run was called never admitted. The month's run exited with 1 for two jobs that its clients had sent late.

**Found by.** The project's own long runs.

**Cause.** The record had a job's steps only in the workload, and a delay of the clients only if a node happened to log an overrun.

**Fix.** The leader logs `defined` before it writes a new job, and the check holds such a job to every rule but those on a client's answers. That is about 2 kB for each job. The clients note in the history how late their own timer fired, and the check allows for exactly that.

**Test.** `test_a_job_of_another_client_fails_no_check` and `test_clients_that_start_a_few_seconds_late_fail_no_check` in `tests/simulation/test_other_clients.py`.
