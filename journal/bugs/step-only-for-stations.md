# A step that only a station could run was refused

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed** (W23). An idle fleet refused a step that takes hours in orbit and seconds at a station, and blamed its
processors or its overflights.

It also made `tests/cluster/test_ground.py` fail now and then. On a busy host plans begin later and avoid nodes that have been silent, and
the overflights that were left could offload nothing. That test's jobs were simulated with such delays and nodes drawn at random. Without
the fix, some were refused in 15 of 88 draws, and with it in none of 211.

**Found by.** The review at `3e71279`.

**Cause.** A tile was offloaded only from an overflight that could also finish it on board, and its transfer had to leave time for
the step at a satellite's speed.

**Fix.** The thorough tiers allow for the quickest node's time. They also offload from overflights that have no opportunity so
far, and tiles that are too large for the quick tier to offload, if some node is quicker than the capturing satellite.

If no node is quick enough, the refusal gives the time that the steps take.

**Test.** `test_steps_that_outlast_the_deadline_are_blamed_themselves` in `tests/planning/test_refusals.py`, and
`test_a_step_that_only_a_station_can_run_in_time_is_admitted` in `tests/planning/test_ground.py`.

**Cost.** More search in the thorough tiers of a fleet whose nodes differ in speed. The quick tier is as it was.
