# A lost product was taken for a slow one until after the deadline

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed** (B14). In seed 56230023 a satellite rebooted through the pass that was to bring a product down. The job was first named 72 s after its deadline.

**Found by.** The swarm, seed 56230023, in the review at `3e71279`.

**Cause.** Where links vary, an overdue piece counts as slow for up to 900 s, or until its last contact closes. That can be longer than the plan's margin.

**Fix.** If the plan is on time, that wait ends one review before the deadline. The seed passes at `3e71279` with this change.

**Test.** `test_a_product_that_does_not_come_in_a_long_pass_is_missed_by_the_deadline`.

**Cost.** A piece that really is that slow costs its job a repair, and its route is named.
