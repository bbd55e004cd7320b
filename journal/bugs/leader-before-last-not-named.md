# The leader before the last was not named

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** Some links of the leader were cut, and another site took over. A job was still waiting for admission when that one was cut off too, after the job's deadline. The third leader
admitted it, and its `admission_held_up` named only the second. So no event named the fault that had made the job late.

**Found by.** The swarm, seed 105884423.

**Cause.** Only the winner of an election counted the old leader as faulty. A site that had heard it all along did not.

**Fix.** Every station that hears of a new term counts the leader of the one before as faulty.

**Test.** `test_a_leader_that_was_replaced_is_named_also_by_a_site_that_heard_it_all_along`.

**Cost.** After two changes of leader, a failure may name one more site.
