# An overrun needed no proof

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K88.

**How it showed.** An overrun without a lag excused an hour on the ground. A bystander's overrun after a delivery excused that job's setbacks.

**Cause.** Nodes did not log every lag, so the check stretched each overrun by ten minutes both ways.

**Fix.** An overrun counts for its measured lag, at a node of the job's or at a station. Only a late timer speaks for jobs that it does not name.

**Cost.** None to a fleet.

**Tests.** `test_an_overrun_without_a_lag_does_not_excuse_an_hour` and `test_a_bystander_s_overrun_after_the_delivery_excuses_no_setback`.
