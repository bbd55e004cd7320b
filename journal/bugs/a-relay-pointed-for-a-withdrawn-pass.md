# A relay points for a withdrawn pass, and another job loses its own (open)

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** `missed_contact` named a job that no fault had touched.

**Found by.** The swarm, in seed 3000107.

**Cause.** That event was true, and came late in a chain. Another job's repair had given up a booked pass, but one of its pieces still reached the relay, which began to point for that pass. Word of the later booking came with its own job's first piece, 15 s too late. That piece lost its pass with no event, and its detour then met a paused satellite.

**Fix.** None. The relay would have to turn away from a pass for which it has begun to point, and no radio can do that yet. To keep every such pass reserved would deny a repair the satellite that it most often wants.

**Test.** `tests/known_issues/test_withdrawn_passes.py`, an expected failure.
