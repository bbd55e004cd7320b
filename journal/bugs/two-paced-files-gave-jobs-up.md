# Two paced files of one analyst gave jobs up for each other's quota

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for readers and clients (model-run).

**How it showed.** Two commands with `--paced` ran side by side, under a quota of two jobs. In two runs, 11 and 7 of their 28 jobs were refused as over quota. One after the other, the commands had every job admitted.

**Cause.** A batch waited only for its own jobs, and for those that were under way during its first pass. Once the other command's later jobs had taken the freed quota, the batch took itself to be alone.

**Fix.** Only the sender's own jobs use up a quota. So while a job is refused for its quota, the batch waits for all of the sender's jobs, whenever they were submitted.
A job that is larger than the whole quota is the exception, since a standing order would hold it back for ever. The client knows such a job by the remedy in its refusal.
The field `may_pass` was left as it is, because the order desk decides by it which orders to turn down.

A job that lacks the fleet's room still waits only for earlier jobs, since the client cannot tell whether such a job would ever fit.

**Tests.** `test_a_paced_job_waits_for_a_quota_that_another_file_takes_first` and `test_a_paced_job_that_is_larger_than_the_quota_waits_for_no_later_job`.

**Cost.** A paced batch waits for as long as its sender's other jobs keep the quota full.
