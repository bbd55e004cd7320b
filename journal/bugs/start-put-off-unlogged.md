# An outage put a job off until the next morning, and nothing was logged

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed** (B13). The sites were down for 15 minutes while a `when_possible` job had just over two hours of daylight left. It started the next
morning, with no event. Seeds 60710325 and 63402347 ended with such a job still waiting.

**Found by.** The swarm, seed 60710325, in the review at `3e71279`.

**Cause.** `admission_held_up` took the time lost to be the time for which the client may have waited.

**Fix.** After trouble among the sites, admission also works out when the job would have started from the earliest possible first try.
The difference is the time lost. It is none for a job that would have waited for the same morning anyway, which is no longer named.
The swarm now plays on until the start of a job that has been named so. Both seeds pass at `3e71279` with these changes.

**Test.** `test_an_outage_is_logged_if_it_has_put_a_start_off_until_the_next_morning`.

**Cost.** A live job's record has one more field, with a default. Such a job's start is worked out twice.

**The run ended before such a job began.** `run`, `simulate` and `cluster play` stopped 12 hours after the start that the workload implies, which
left the job under way in the record. They now count from the start that its client was told, if that is later:
`test_a_simulation_waits_for_a_job_whose_start_an_outage_has_put_off`.

**Each new leader logged it again,** as the setback reached the job's record only with its next status, which may be a night away. It is now saved at once,
which costs such a job one more write: `test_a_new_leader_does_not_log_again_that_a_start_was_put_off`. A leader that dies between the two still leaves a repeat.
