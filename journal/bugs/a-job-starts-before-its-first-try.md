# A job that was turned away starts before its first try

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** an independent check of clients' requests against the promises (model-run).

**How it showed.** A busy site turned away jobs whose clients sent no `Overfly-Waited`. About a third then began before they had first been sent, by up to 16 s at speed 60.

**Cause.** The API process hands the site only the longest wait among those jobs, and the site gives that to all of them.

**Fix.** The API process hands the site each job's own wait, as the site already did for the leader. The field for the longest wait is gone.

**Test.** `tests/api/test_bursts.py`: `test_a_job_that_was_turned_away_has_waited_no_longer_than_since_its_first_try`.
