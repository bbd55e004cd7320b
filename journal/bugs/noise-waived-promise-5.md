# The swarm waived all of promise 5 in seeds with noise

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed** (B15). In seeds with noise, a job could be late or fail with no event at all, and the seed passed. One run in 616 had such a job.

**Found by.** The review at `3e71279`, in the swarm's seeds with noise.

**Cause.** Lost messages are no node's fault, so the rules that ask for a faulty node were left out whole.

**Fix.** In those seeds, some `failure` must have named each late or failed job by its end. The seed of that one run was not kept.
Of 443 seeds with noise that were played with this rule, none had such a job.

**Test.** `test_a_late_job_must_be_named_in_spite_of_noise`.

**Cost.** The record of such a seed is read twice if a job is late without an excuse.
