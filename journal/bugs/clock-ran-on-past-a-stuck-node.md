# The clock sped up while nodes were stuck

**Mechanism.** Clocks. **Harm.** Security hole, crash or hang.

**How it showed.** In [the same day](spares-wedged-every-station.md), no station did anything for minutes. The clock had been slowed to about 15, but went back to over 50, and hours passed. The contract says
that a host which cannot keep up costs only time.

**Found by.** A whole day on real processes.

**Cause.** A node reports a lag once it is over, and the governor took no news for good news. The longer the lags, the fewer the rounds in which it heard of one.

**Fix.** The supervisor also counts a node as lagging while it is overdue with its stats and its process wants a processor. One that is paused, waits for its disk or is starting up does not count.

**Test.** `test_the_clock_is_slowed_while_a_node_is_too_busy_to_say_that_it_lags` in `tests/cluster/test_up.py`.

**Cost.** Under `up` and `run`, a single node that spins holds the clock at a hundredth of its speed for as long. A cluster of hosts follows the wall clock, as before.
