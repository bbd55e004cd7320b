# A satellite's first slew limit cost a capture

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** After `fleet change` gave a satellite its first slew limit, a job that was admitted later got `missed_access_window`, with no fault.

**Cause.** The satellite kept no track of where it pointed while turning took no time. So it allowed for the longest turn after its last capture, where the planner had booked the real one.

**Fix.** Until turning takes time, the camera remembers where its latest capture ended, and the first turn begins there.

**Tests.** `test_under_its_first_slew_limit_it_turns_from_the_capture_before`.

**Cost.** None. That memory is not in the gauge, so a satellite that restarts just before its first limit still allows for the longest turn.
