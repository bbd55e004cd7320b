# Dry runs that wait for daylight deposed the leader

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed** (C3). An analyst with no quota sent dry runs of 498 captures with `"start": "when_possible"`, and the leader lost its term.

**Found by.** The review at `3e71279`.

**Cause.** The leader worked out two days of sunlight for every capture in one go, on its loop, and before any limit.

**Fix.** It now does 16 captures a turn, and only once the request has passed the limit on that analyst's requests. So an analyst has at most two
dry runs and two submissions at that work, and heartbeats go out between their turns.

**Test.** `test_the_daylight_of_many_captures_is_worked_out_in_turns_and_within_the_limits`.

**Cost.** Such a job waits 2 ms more for every 16 captures.
