# An expired job ran its attempts again

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, in CI (seed 105000005).

**How it showed.** After eight hours without a leader, a site ran three steps of a job. Two minutes later a new leader sent it the job's command again, and it ran the same three attempts once more.

**Cause.** The job had expired at the site in between, and with it the site's memory of what it had run. Until `ac2150c9` and `9b3eb3a6`, which no release has without this fix, a node then refused the job's commands as it does after an end. Those commits let an expired job go on, on the wrong guess that whatever came late of its past had expired too. But a later command can still list the old tasks.

**Fix.** A node remembers of an expired job when its latest task there was issued. It drops the tasks up to that time and reports so, as it does with those from before its start. Later ones run. An expiry also no longer erases the memory of a true end.

**Tests.** `test_a_job_that_goes_on_after_it_has_expired_runs_only_its_new_attempts`.
