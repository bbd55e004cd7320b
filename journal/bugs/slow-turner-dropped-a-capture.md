# A slow turner dropped a capture that had time to turn

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B1). At 0.3 degrees a second, a satellite dropped a capture to protect the next, without any fault, and the job
was 91 minutes late.

**Found by.** The review at `3e71279`.

**Cause.** It asked whether the next could start at the end of its slot. But a target can move away faster than the camera turns,
so only an earlier start was possible.

**Fix.** The satellite looks for any start in the slot. The planner books a turn only if it also fits a start that is 10 s late,
since a real satellite is never exactly on time.

**Test.** `test_a_capture_is_taken_if_the_next_can_start_on_time_though_it_could_not_start_late` in
`tests/satellite/test_flight.py`, and `test_a_slow_turner_has_time_to_turn_even_if_a_capture_starts_late` in
`tests/planning/test_flight.py`.

**Cost.** A camera that turns more slowly than its targets move takes fewer pairs of captures in one overflight.
