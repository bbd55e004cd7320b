# Paced batches, and batches that accept offers, gave up jobs that would have fitted

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** In five ways, of which the last was found by reading.

| before | now |
|---|---|
| A paced file's first round held all of it, so 727 of 1,800 jobs were refused for the time behind the others. | A round has at most 64 jobs. |
| `--paced` waited only for the fair share, and refused 28 of 40 jobs for room that its own had taken. | It waits for any refusal that may pass, while earlier jobs of its sender's are under way. |
| `--accept-offer` asked again with the old deadline. The leader still counted that job from its batch, and made no offer, so 26 to 39 of 70 stayed refused. | The job takes the offer that it has. If it has none and the cause may pass, it asks up to twice more. |
| With both, offers were taken after the pacing had ended. Half of 60 jobs met the fair share, and showed their first refusal. | Offers are taken within a round, and the last answer is the one that counts. |
| After 30 s in a queue, one broken connection ended a batch. | The 30 s count from the first failure, and every site is tried. |

**Cause.** The client took one answer for final, though that depended on the client's own earlier jobs or tries.

**Fix.** A *round* sends jobs whose deadlines count from now, takes their offers, and gives each job's last answer. Pacing repeats rounds.
Only the jobs of the batch, and those that were under way during its first pass, are waited for. Otherwise a standing order could hold a hopeless job back for ever.
Jobs that start over a day after their submission do not count either.

**Tests.** `tests/api/test_batch_rounds.py`.

**Cost.** A paced job that can never fit may be refused only once its sender's earlier jobs have ended.
