# A study of an export lost jobs that the fleet had admitted

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** Jobs with parameters were invalid, a job of the summer met the polar night, and one that named its satellite found it elsewhere.

**Found by.** Independent testing of the tools (model-run).

**Cause.** The export wrote the stored form of a step, and moved every job back to the days of the epoch.

**Fix.** It writes the form that a client submits. Its study has `since_s`, and moves the epoch, the shells and the windows on to that day. A job that names its satellite is left out, and counted.

**Test.** `test_a_job_keeps_its_parameters_and_is_left_out_if_it_names_its_satellite` and `test_a_job_of_half_a_year_on_is_played_on_its_own_date_with_that_days_orbits`.
