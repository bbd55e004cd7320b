# A new leader forgot what satellites had found

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed.** Leaders changed every ten seconds of wall time. Two jobs had only cloudy looks, and their windows closed. Each new leader
booked the downlink of a product that was never made, and the jobs failed as "still not delivered 4 hours after its deadline; set back by" a sound satellite.
Likewise, a step that could not read its scene was tried 13 times where the limit is 8.

**Found by.** The fault check, seed 12011, by reading its record. The tries: a tester of an earlier fix.

**Cause.** A cloudy look was saved only with a new plan, and there was none. Errors that may pass were never saved. A satellite repeats both, but a new leader
may repair before it hears, and a satellite that has restarted has forgotten. And a job that was given up for its four hours never had cloud as its reason.

**Fix.** Both are written to the job's entry, with the next plan. If none is found, they go with a revision that only extends the job's storage,
since no revision is written twice. A job whose plan still counts on a cloudy look fails for that.

Which stations could not read a product is still not saved. A new leader finds that out again from their own reports, so it costs only time.

**Tests.** `test_a_new_leader_knows_of_a_cloudy_look_that_led_to_no_plan` and `test_a_new_leader_knows_of_the_attempts_that_could_not_read_a_scene`.

**Cost.** One more write for a verdict that no plan follows, and a new field in a job's entry.
