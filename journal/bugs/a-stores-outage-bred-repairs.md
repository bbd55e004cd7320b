# An outage of the object store bred repairs

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** A job with a capture of its own read a product that was only in the object store. While that was down, the job got a new plan every few minutes, and those blamed healthy sites.

**Cause.** Only a job without captures waited for the store, since a capture may need a repair.

**Fix.** The job waits as long as its own data is on its way to where it meets the products. Its storage in orbit is extended once.

**What failed.** The first fix kept the old test that none of the job's nodes had been in trouble since its last plan. A satellite that is gone is in trouble for ever, and so is each station that misses it. So one lost camera brought the repairs back. Now only a station of the present plan counts, if it is silent or has restarted.

**Test.** `tests/simulation/test_store_outages.py`.

**A silent store.** Independent testing of orders (model-run) paused a real store, and two readers got 18 new plans each in 75 minutes. A site called a task stalled only once its read had failed. That takes 10 wall seconds if the store is silent, and the leader had replaced the task by then. The simulated store had always failed at once.
Now a task is stalled as soon as it is due and a read from the store has been under way for a heartbeat. `input_unreadable` is logged if the task is still stalled 2 wall seconds later, so a store that is only that slow is named too. The test is `test_a_reader_keeps_its_plan_while_the_store_is_silent`.
