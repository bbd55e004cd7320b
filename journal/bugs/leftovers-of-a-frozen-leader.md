# Leftovers of a frozen leader

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**The problem.** Swarm seed 55702060 ended with "oregon still has admissions". Oregon's shard had none. The open submission was in
the shard of Svalbard, which had led before and was paused for good while it decided that job.

**The cause** was in the check. It skips the memory of a node that never comes back, but it counted the shards of every living
site, paused or not, as the leader's.

**The fix.** The check leaves a shard out only if its site is paused and the leader does not use it. A replaced shard that lingers at
a running site still counts, and so does a paused one that the leader has failed to replace.
