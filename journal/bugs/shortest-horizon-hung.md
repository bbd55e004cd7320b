# The shortest horizon hung the planner

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed** (C35). With `search.horizons_s = [1]` the planner never answered.

**Found by.** The review at `3e71279`.

**Cause.** The first span was rounded down to 0 s, and then doubled until it was long enough.

**Fix.** It is at least a second.

**Test.** `test_the_shortest_horizon_that_a_fleet_file_accepts_leads_to_an_answer` in `tests/planning/test_planner.py`.

**Cost.** None.
