# A job's wait for its first plan was lost with its leader

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed.** A job waited long for a planner, and then the leader stopped. The next leader took the client's next try for the first,
and admitted a job that was late by the true one. No `failure` named it.

**Found by.** The swarm, in the seeds with slow plans. The documents had it as a limit.

**Cause.** A new leader assumed that a client had been trying since just before the old one was last heard. It knew nothing of tries that
had been waiting there.

**Fix.** A leader's heartbeat says when its earliest undecided submission began, and the time without a leader counts from then.
That names the job. It does not excuse one whose deadline had passed before the leader stopped, since no fault had set that one back.
So such a job is refused as soon as it has waited past its deadline, and for `queue.refuse_backlog_wall_s`.

**The refused job was still planned.** By then it no longer counted against its analyst's two jobs at a time, so an analyst could have filled the
planners' queue with such jobs. Its mender found that by reading the code. It now gives its turn up.

**Test.** `test_a_new_leader_knows_how_long_a_job_had_waited_for_the_old_one_s_planner`,
`test_a_job_that_is_still_being_planned_at_its_deadline_is_refused`, `test_a_job_that_was_refused_as_it_waited_takes_no_planner_afterwards`.

**Cost.** A heartbeat has one more field. After a change of leader, `admission_held_up` may name more jobs whose clients never had to wait.
A refusal for this reason gives no deadline that could be met.
