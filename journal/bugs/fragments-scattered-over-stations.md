# Fragments at stations were never gathered

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by** a review of the code (model-run).

**How it showed.** With `[ground]`, a grown output whose fragments lay at several stations counted as lost, though every byte existed. Its job failed if the window had closed.

**Cause.** Only satellites were told to gather strays, and only at a satellite.

**Fix.** If a station has a stray of a piece that is whole nowhere, all holders also send theirs to the first such station.

**Cost.** Idle time on lines and passes, for such pieces only.

**Test.** `test_fragments_that_are_scattered_over_stations_are_gathered_at_one`.
