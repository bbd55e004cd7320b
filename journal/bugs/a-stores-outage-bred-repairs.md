# An outage of the object store bred repairs

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** A job with a capture of its own read a product that was only in the object store. While that was down, the job got a new plan every few minutes, and those blamed healthy sites.

**Cause.** Only a job without captures waited for the store, since a capture may need a repair.

**Fix.** The job waits as long as its own data is on its way to where it meets the products. Its storage in orbit is extended once.

**What failed.** The first fix kept the old test that none of the job's nodes had been in trouble since its last plan. A satellite that is gone is in trouble for ever, and so is each station that misses it. So one lost camera brought the repairs back. Now only a station of the present plan counts, if it is silent or has restarted.

**Test.** `tests/simulation/test_store_outages.py`.
