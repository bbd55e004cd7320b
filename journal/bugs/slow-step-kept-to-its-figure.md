# A step that kept to its figure was logged as slow

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B20). Seed 12401210 logged `slow_step` for a step that took 34.2 s, where the fleet file allows 35 s.

**Found by.** The swarm, seed 12401210, in the review at `3e71279`.

**Cause.** Once 30 steps had been quicker than declared, plans booked three deviations above their mean. That was 33 s, and such a bound can be passed.
Leaving the event out would not do, since the step could still make a job late with no fault.

**Fix.** No step's time, and no output's size, is booked under its figure.

**Test.** `test_less_than_the_declared_time_is_never_booked`, which replaces the test of the old rule.

**Cost.** A fleet that is steadily quicker than its file gains no capacity until the file is corrected. The alarm for a figure that has drifted says when to.
