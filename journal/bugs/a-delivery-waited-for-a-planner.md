# A delivery waited for a planner

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, seed 100000305306264.

**How it showed.** Two sites had a job's product for over an hour, and the job was not delivered.

**Cause.** The job had asked for a repair, and its old plan delivered all the same. A controller has one write or plan under way at a time, so it waited for a slow planner.

**Fix.** Once two sites have reported the product, the controller withdraws its request. The sequencer answers at once with no plan, and never commits what the planner finds afterwards.
A request that still waits in the queue takes no planner. If the plan was committed first, it is saved as usual, and the delivery follows.
The controller still waits for the answer, so a plan and an ending never cross.

**Tests.** `test_a_job_is_delivered_while_a_planner_is_still_at_its_repair`, `test_a_job_is_delivered_while_its_repair_waits_for_a_planner_and_then_takes_none`,
and two of the controller alone in `tests/ground/jobs/test_controller.py`.

**Cost.** A new message from a shard, `WithdrawRepair`, which a sequencer of an earlier release skips. A planner that has begun still finishes its search.
