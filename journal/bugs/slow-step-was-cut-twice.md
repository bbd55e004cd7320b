# A slow step was cut short twice

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** Two of 52 random jobs with slow steps, each alone on its fleet, failed four hours after their deadlines. Both were delivered if no step was cut short.

**Found by.** A tester of [an earlier fix](slow-chain-had-all-its-margin-or-none.md), in the simulator and on real processes.

**Cause.** A step was booked again for half as long again as it had run. That was still too short, and the second cut cost another orbit or two.

**Fix.** The repair of a late job first tries the margin that a second cut would give, 2.25, then 2 and 1.75, and only then those that it tried before. Both jobs are now delivered in the simulator, after one cut.

**Test.** `test_an_idle_fleet_delivers_a_job_whose_slow_step_had_far_to_go_when_it_was_cut_short`.

**Cost.** Up to three more searches for such a repair, and longer slots, for which a late job may wait an orbit. Of 54 other simulated jobs of that kind, three fail where four did, and none that did not.
Of the 50 that are delivered either way, 17 come later, by up to two hours, and 8 sooner, by as much.

Those three were still cut twice, until [the idle time was booked too](../slots-after-a-cut.md).
