# A large move ignored later denials

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** A large move of a satellite without crosslinks waited for its next pass. That pass was then denied, so the satellite moved untold, and was out of reach.

**Cause.** The start was chosen once, and nothing recorded that ground control had chosen it.

**Fix.** Such an orbit is marked `may_wait`. Until it begins, the leader looks each minute whether its satellite has heard, or still has a pass. If not, it puts the move off.

A later start alone would not do, since the move has already taken the old passes out of the plan, and the satellite knows of no new one. So one version takes the move back and *revives* those passes, and a second gives it again after the first of them.

**Tests.** `tests/simulation/test_large_moves.py`.

**Cost.** A segment and a version have one more field each, and each postponement makes two versions. A move cannot be put off past a planned manoeuvre, in the last minute before it begins, or if no pass is left within a day.
