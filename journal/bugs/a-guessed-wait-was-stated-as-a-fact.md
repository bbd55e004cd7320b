# A guessed wait was stated as a fact

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** After a site's fault, `admission_held_up` named a job that was admitted at its first try, if its client sent no `Overfly-Waited` (K19).

**Found by.** A review of the code (model-run).

**Cause.** The leader cannot know. Take two worlds in which a site is down for 20 s, and a job comes to another site 1,500 s later. In one, its client had first tried at the site that was down.
No node has seen that try, so all do and log the same in both worlds. But in the first, the plan misses the deadline, and promise 5 demands a failure that names the job. In the second, nothing has set it back.
Whatever Overfly does is wrong in one of them: to name the job, not to name it, or to refuse it.

**What was done.** A late job without a cause is the worst of these, so the job is still named. The event is now `admission_in_doubt`, which claims no wait, and has the longest possible one as `up_to_s`.
`admission_held_up` is only for a wait that the client has stated.

**Tests.** `test_a_lost_try_looks_like_none_so_the_event_that_excuses_it_claims_no_wait` plays both worlds.
`test_a_job_that_is_admitted_at_its_first_try_is_not_named_as_held_up` is still expected to fail.

**Cost.** One stored field, last and with a default.
