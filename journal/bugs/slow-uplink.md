# A plan did not allow for its own commands

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B2). At 1,200 bits a second the commands for twelve tiles came after their captures were due, and the job was
late without a fault.

**Found by.** The review at `3e71279`.

**Cause.** Commands were routed as if they took no time, and each was counted as at most a quarter of its queue, however large it
was.

**Fix.** Each counts in full. If a plan's commands, sent twice, would take over half of the guard time on any hop, the job is
planned again with a slot of that length on every hop, and reserves the queues for it.

**Test.** `test_no_job_is_set_back_by_the_time_that_commands_take` in `tests/simulation/test_slow_uplinks.py`.

**Cost.** On such links a job is planned at least twice and starts later, and one whose commands fit no pass is refused.
