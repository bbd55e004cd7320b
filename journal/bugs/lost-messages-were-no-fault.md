# Lost messages were no fault

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** A job whose commands were lost was late, and its `plan_broken` named no node that had had a fault (K61).

**Found by.** The project's own documents.

**Cause.** The event was true: it named the nodes that were to carry the commands. But the record had no fault for a lost message, so the check could not accept it.

**Fix.** The record has a `disturbance` for each lost message, which is a fault of both ends of its link. The nodes did not change.
A kind of failure that needs no fault would also have excused a bug that loses commands.

**Test.** `test_a_job_whose_commands_are_lost_blames_no_healthy_node`, which now records the losses that it plants. Its assertion is unchanged.

**Cost.** None.
