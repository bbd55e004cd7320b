# A broken stream outlasts its partition, and the check does not know (open)

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** The check rejected `delivery_held_up` for a job whose product came down 55 s after a partition of 100 s had ended.

**Found by.** The swarm, in seeds 1000000000880001 and 100000000040322032.

**Cause.** The event was true. The partition was too short for any site to fall silent, but had broken the stream on which one site reports to the job's shard. Such a stream ends after two wall seconds, which were 240 s here, and its reports are sent again only then. The delivery waited for 85 s.
In the second seed a command went into such a stream 142 s after a partition of 20 s, and missed its pass. The job was repaired, and its new plan ended 28 minutes later.

The simulation is harsher here than real processes, by a reading of their code. Their `isolate` closes the stream at once, and TCP would send again soon after so short a loss.

**Fix.** None. The record of a simulation does not say how long a wall second was, or which stream broke. The check could grant every partition the 620 s that it grants a restart, but that would excuse many a false event for the sake of a rare true one.
To send each report of a whole product by way of the leader too would hide the wait, and give the leader back the load that the streams took from it.
The likeliest fix is to have a simulated stream end once its partition has. That makes every simulated partition milder, so it needs a review and many seeds first.

**Test.** `tests/known_issues/test_broken_streams.py`, an expected failure. It shows the delivery. No small scenario for the command was found in five tries.
