# Short hold-ups were no overrun in the simulation

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 100000253750097 the sites' disks were slow, and a job was 16 s late with no failure at all. The seed had moved off the bug, and was traced at `263110f0`.

**Cause.** The job's first try had waited 144 s behind other work at its site, so ground control dated it that much too late. A real host measures how late its timers are, and logs an `overrun`. The simulation measured only each single hold-up, and all of those were short.

**Fix.** A simulated host also measures how long its work has waited. With that change alone, the seed passes at `263110f0`.

**What failed.** The first guess was that the allowance for saving a plan is too short. The plan was saved in time, and had 151 s to spare by the deadline that ground control knew.
The first fix also counted the backlog of a leader whose messages have a modelled cost. Two tests of overload then saw overruns in a run without faults. That backlog is mostly messages and not timers, so it is left out.

**What is left.** Such a job is still late. The overrun is its cause.

**Test.** `tests/simulation/test_short_hold_ups.py`.
