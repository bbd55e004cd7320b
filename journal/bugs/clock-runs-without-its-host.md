# The clock ran on without a frozen or slow host

**Mechanism.** Clocks. **Harm.** Security hole, crash or hang.

**How it showed (C20).** Every process of `overfly up` was frozen for 70 s at speed 400, and all its jobs failed. So did those of a run
at speed 20,000.

**Found by.** The review at `3e71279`.

**Cause.** The clock followed the monotonic clock whether or not anything ran. And it began at full speed, while the governor needs
two seconds of lag to slow it, and never went below a hundredth of the speed that was asked for.

**Fix.** The clock runs on a lease of one second, which the supervisor and each control site renew. When all have failed to, it stands,
and the supervisor lets it go on from there. The sites renew it so that a launcher which is paused by itself stops no timer. The
governor starts at speed 120 at most, and rises above that by a tenth in each round.
Hosts that follow the wall clock have no lease.

**Test.** `test_mission_time_stands_while_the_whole_host_is_frozen`, in `tests/cluster/test_up.py`, and
`test_a_speed_far_beyond_the_host_is_never_tried`, in `tests/runtime/test_overrun.py`.

**Cost.** A run above speed 120 takes some rounds of half a second to reach its speed: 13 for speed 400. A freeze still costs one
second of the clock, which the nodes take for a pause.
