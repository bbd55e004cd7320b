# In winter, an area started before most of it had daylight

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** An order for two rows of tiles always failed where the Sun was to return within 30 days. With `--not-before` it was admitted.

**Cause.** A job started at its first capture's first light, which was days before the last capture's.

**Fix.** If all captures need daylight, and the deadline would pass before the last has any, the start is sought again from one deadline before that light. `overfly check` allows for the same time. Only jobs that no plan could have served get another start.

**Tests.** `test_a_job_starts_no_sooner_than_a_deadline_before_winter_leaves_its_last_capture` and `test_a_job_waits_until_one_deadline_spans_the_daylight_of_its_captures`.

**Cost.** Such a job's daylight is worked out twice. The first day's light lasts minutes, so the job is still refused if no satellite passes then.
