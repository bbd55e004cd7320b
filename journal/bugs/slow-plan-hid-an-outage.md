# A slow plan made the leader forget the outage that its job had waited out

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** A client tried to submit a job while the sites were down. When they were back, its plan took more than 20 s of wall time.
The job was late by the client's first try, and no `failure` named it.

**Found by.** The swarm, in the seeds with slow plans.

**Cause.** Admission looks for trouble among the sites in the 20 s in which a client tries again. It counted those back from when
the plan was ready, so a slow plan moved the outage out of them.

**Fix.** They are counted back from the first try that the leader saw, which is also where the job's deadline counts from.

**Test.** `test_a_slow_plan_does_not_make_the_leader_forget_the_outage_that_its_job_waited_out`.

**Cost.** None.
