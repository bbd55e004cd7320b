# New orbits of a leaving satellite were dropped

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A satellite was to retire in 20 hours. An update that moved it by 30 degrees was answered with "Nothing in this file is new", and its job was captured from out of reach.
While a node drained, a dry run also named jobs that it did not touch.

**Cause.** A version left a satellite out from the announcement of its retirement on. The dry run compared two results for which it had read the clock twice.

**Fix.** A satellite takes new orbits until it has retired. The dry run reads the clock once.

**Tests.** `test_a_satellite_takes_new_orbits_until_it_has_retired`. The dry run was shown only on real processes, since the simulated clock does not move between two readings.

**Cost.** None is known.
