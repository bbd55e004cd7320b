# A loan overtook a plan

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** The swarm, in seed 10101013052133.

**How it showed.** The invariant `over-reservation` said that a repair was committed to storage that another job held.

**Wrong guesses.** The new admission, rehearsals in the planners' replicas, and forgone contacts were suspected, since the seed passed before them. They had only moved its timing.

**Cause.** The repair found room in a store, and its shard took 2.4 s to save it. Meanwhile a loan took 46% of that store for data that was there already, which is reserved whether or not it fits. The loan was written first, so the records showed a plan that was put into a full store. The committer forbids that order among plans, but loans did not ask it.

**Fix.** A loan that grows and overfills a store is reserved at once, and written after the unsaved plans that have booked that store. Putting it off until the next review was rejected, since new plans would go on booking room that is taken.

**Test.** `test_a_loan_that_overfills_a_store_is_not_saved_before_a_plan_that_has_found_room_there`.
