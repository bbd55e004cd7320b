# A job was admitted on a pass that its station had dropped

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 7.

**How it showed.** A denial was withdrawn during one of its passes. A job that was expected in 53 s was still waiting after its deadline.

**Cause.** The station had dropped the pass for good, but planners forgot the denial at once.

**Fix.** A withdrawal leaves the denial in force for the passes that have begun, or on which the station decides before it can hear. A station that hears even later takes up a dropped pass at once.

**Tests.** `test_no_job_is_admitted_on_a_dead_pass_whose_denial_was_withdrawn_too_late` and `test_a_station_that_hears_late_takes_up_the_pass_that_it_had_dropped`.

**Cost.** A withdrawal frees no pass that is under way, even one that began before the denial. A stored denial has one more field.
