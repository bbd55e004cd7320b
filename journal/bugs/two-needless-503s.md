# Two needless 503s in an overload

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** a review of the code (model-run).

**How it showed.** While the satellites' hosts were too slow, a job that only reads delivered products got 503. And after one try had had no answer from a busy leader, a site turned away a job that already had a place there.

**Cause.** The queue shut out all jobs alike. The site took the grant that it makes up for a silent leader as the leader's word that no job has a place.

**Fix.** The queue lets in a job that has no capture and waits for no other job. A presumed grant changes only the number of credits.

**Test.** `tests/simulation/test_needless_503.py`.
