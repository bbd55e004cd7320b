# A repeated fleet file undid fresh orbits

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run), and by CI.

**How it showed.** A file that had retired a satellite was handed in again with `--give-up`, and all satellites went back to their first orbits, 381 km away.
In CI, a file with two new orbits also brought forward 38 others, which had been given a later start.

**Cause.** A fleet file has to list every orbit, and each counted as the operator's latest word. The only exception was the first file's orbits in a file that changed nodes,
and a repeat changes none.

**Fix.** The records note the orbits of the latest fleet file. An orbit that the next file repeats says nothing, unless it is still the latest word and the operator fixes an earlier start.
The file of a stop is compared with that note too.
Ignoring every orbit that a satellite has ever had was not chosen, since the right file could then not take back a wrong one.

**Tests.** `test_a_file_that_is_handed_in_again_undoes_no_refresh` and its neighbours, and `test_an_operator_hands_in_orbits_and_they_outlast_a_restart_and_a_restore`, which is unchanged.

**Cost.** There is one more record, `fleet/BASIS.filed`. An unchanged fleet file no longer takes back the orbits of an element file. Its own element file does.
