# An overrun was logged with nothing measured

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** A planted mistake in pacing made a simulated host, which is never behind, log an `overrun` (K22). So did a pause during the write of a piece.

**Found by.** A review of the code (model-run).

**Cause.** Six places wrote the event themselves, and four of them inferred the lag from its usual effect.

**Fix.** `model/overruns.py` logs them all, and only with a lag above 0. The field `work` says what was late. A pause during a write is `store_suspended`,
a plan whose write waited for faulty sites is `commands_held_up`, and a spoiled capture is always `spoiled_capture`, after an overrun if there was one.
Every late timer is now logged, so that the check need not assume lags around those that it sees. The operator's log still leaves the repeats out.

A slow plug-in and the jitter of a piece did not get kinds of their own. Both are work that a host has not done at the clock's speed, and the contract has no other kind for that.
The lag of a piece is measured at the link, and may be that of an earlier host on its way.

**Tests.** `test_a_host_that_keeps_up_logs_no_overrun`, `test_a_pause_during_the_write_of_a_piece_is_no_overrun`, `test_a_slow_write_of_a_plan_is_put_down_only_to_a_site_that_has_just_been_lost`.

**Cost.** An overloaded host writes more events. A pause of other sites that is too short for them to count as silent still looks like a slow write of the records.
