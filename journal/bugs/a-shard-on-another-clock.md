# A shard whose clock was ahead repaired no job

**Mechanism.** Clocks. **Harm.** Other broken promise.

**Found by** independent testing of ground control (model-run), as core 2.

**How it showed.** At speed 1, with the leader's host 1.2 s behind the others, none of 16 jobs was repaired after a station died.

**Cause.** The shard held its own clock against the time at which the sequencer's term was last confirmed, with a second to spare. It did the same with clients' tries.

**Fix.** A shard keeps its sequencer's time (`ground/shard/clock.py`), which mends all such comparisons at once. The difference is bounded by the rule that no message arrives before it was sent.
A station's report also lasts long enough for any tolerated difference, and a station allows for the leader's lead before it drops what that has taken in.

**Tests.** `tests/simulation/test_clocks.py`. The swarm's stations can now have clocks that differ and step.

**Cost.** `TermChanged` has one more field. After a step of its host's clock, a shard's time stands for as long as the step.
