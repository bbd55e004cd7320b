# A job was refused for a crowd that came before it

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** After a crowd, a job whose client sent no `Overfly-Waited` was refused although it fitted (K20).

**Found by.** A review of the code (model-run).

**Cause.** Sites told the leader only for how long they had been turning tries away, so every such job was taken to have waited that long.

**Fix.** They tell it which jobs they have turned away, with the next try that they pass on: see `ground/network/turned_away.py`. Only those jobs must make up for a wait.

**Tests.** `test_a_job_that_fits_is_not_refused_for_a_crowd_that_came_before_it`, `test_a_plain_client_that_a_busy_site_has_turned_away_is_not_admitted_late`.

**Cost.** About 18 bytes between sites for each job that is turned away. The leader does not learn of a wait if that site passes on no try before the job is admitted through another,
and a new leader does not inherit what the last one knew.
