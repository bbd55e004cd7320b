# Room that was taken while a job closed

**Mechanism.** Blame. **Harm.** Other broken promise.

A job that is closed keeps its room until its data expires, which is longer than its plan had booked. The ledger took
that over only once the write had been confirmed. A plan that was committed meanwhile could book the same room. Swarm
seed 4921893 showed it as an over-reservation. The ledger now changes as the write is queued. That costs nothing, since
a plan that uses the freed room is written later, and a write that fails ends the term.

The first guess was a false alarm from the order of the writes. That can happen too, if a plan is committed first and
its shard is slow to have it saved. The swarm now judges such a plan by what the closed job had held before. The seed
still failed with that rule, which is how the real cause was found.
