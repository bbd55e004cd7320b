# A first submission was called a repeat

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** CI, in the test of [upgrades one host at a time](../rolling-upgrades.md) (K80). A job's only submission got 200, where 201 was due.

**Cause.** The run's logs were not kept, so this is the one path that we found to that answer. A leader renews its term when nodes join or leave, and there it did so when the level rose.
It passes each request that it could not answer on to the next term. If it had already saved the job, the next term found the key in use.

**Fix.** A submission whose job has a plan in the old term is not passed on. It gets 503, and its client's next try is a true repeat.

**Test.** `test_a_first_submission_that_the_old_term_has_saved_is_not_called_a_repeat`.

**Cost.** One more try for the few jobs that are being saved just then.
