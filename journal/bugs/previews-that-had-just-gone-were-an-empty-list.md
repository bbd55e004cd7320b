# Previews that had just gone were an empty list

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** a review of the code (model-run).

**How it showed.** A site that keeps no previews answered an empty list where 410 was due.

**Cause.** It read the job's record only before it asked the other sites.

**Fix.** It reads the record again before it answers an empty list, as it did for a missing picture.

**Test.** `tests/simulation/test_gone_previews.py`.
