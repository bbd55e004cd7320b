# A station took denied passes that new orbits had added

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of stops and stations (model-run).

**How it showed.** After an update of 60 degrees, a station whose passes were all denied lost its disk shortly before one. It took that pass, though a leader was up.

**Cause.** A station read its coming passes every 300 s and when its denials changed, but not when versions came. An erased one heard its denials first, and so read the passes of the first orbits.

**Fix.** It reads them again whenever its almanac changes, and decides only on what it has read by its present almanac.

**What failed.** Reading again was not enough. The earlier reading still cancelled a pass by its old end, and the trimmed pass came up in the simulation.

**Test.** `test_an_erased_station_takes_no_denied_pass_that_new_orbits_have_added`.

**Cost.** A station with denials ahead reads ten minutes of its plan once more for each version.
