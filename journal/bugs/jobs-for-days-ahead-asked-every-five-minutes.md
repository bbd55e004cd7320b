# Jobs for days ahead asked for a plan every five minutes

**Mechanism.** Schedules and outages. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** Seed 1100000000042007109 had not ended after 16 minutes. Over a dozen jobs whose commands were held back could not get clear of an announced outage.

**Cause.** Each asked the planners again every five minutes, however far ahead its plan lay.

**Fix.** Such a job waits for half of the time until its commands leave. Any new announcement still has it try at once.

**What failed.** The first guess was an endless loop at one instant. The clock did advance.

**Test.** `test_a_job_for_days_ahead_that_cannot_avoid_an_outage_seldom_tries_again` in `tests/simulation/test_announced_outages.py`.
