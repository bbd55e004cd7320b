# A refresh erased a planned burn

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 5.

**How it showed.** After a routine refresh within three hours before a burn, the satellite stayed 634 km from its ephemeris. A copy of the first fleet file that changed a station undid all refreshes too.

**Cause.** No version could begin before an earlier one, so the refresh was put off until the burn and replaced it.

**Fix.** [Each satellite has its own timeline](../satellite-timelines.md). Elements hold only until the next planned manoeuvre. A first attempt kept only the manoeuvres themselves, and the property test showed that it lost an orbit which was to begin after one.

**Tests.** `test_a_routine_refresh_leaves_a_planned_burn`, `test_the_latest_word_for_each_time_holds_through_restarts` and `test_a_copy_of_the_first_file_that_changes_a_station_undoes_no_refresh`.

**Cost.** A version may now begin before an earlier one does.
