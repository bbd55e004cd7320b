# A postponed step took a slot of its own job

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** a simulated day of Kestrel with churn.

**How it showed.** Some minutes after a repair or a move, a plan broke again, and `plan_broken` named a healthy satellite and the route of its command.

**Cause.** The move was sound. A step that a repair has given a later slot may run sooner, if it harms nobody. But only other jobs' steps counted as harmed.
In one job, such a step began 1.25 s before another of its steps was due, which then ran 50 s late and missed its transfers.

**Fix.** A step that runs before its slot spares the earlier slots of its own job too: see `BookedOrder.harms`.

**Test.** `test_a_postponed_step_runs_early_only_if_that_delays_no_other_step_of_its_job`, on one satellite. Thirty scenarios on small fleets did not meet the bug.
The day was played again with the fix turned on just before that step, and the plan held. Two other jobs' breaks showed the same cause.

**Cost.** A postponed step may now wait for a slot of its own job that goes unused.
