# After a step of its clock, a shard took no submissions

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** independent testing of ground control (model-run), as core 4.

**How it showed.** After a step of 1.5 s, a third of the keys got only 503 for a minute, with every site ready.

**Cause.** A stream's backlog was measured in mission time, which follows the wall clock. The step counted as a backlog, and a shard that is behind gets no tries.

**Fix.** The backlog is measured on the two hosts' monotonic clocks.

**Tests.** `test_a_clock_that_is_behind_or_steps_is_not_taken_for_a_backlog`.

**Cost.** A batch on the stream bears another kind of time.
