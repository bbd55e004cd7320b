# Lagging satellites used up a job's tries

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The expected failure for hosts that are too slow, played with other lags.

**How it showed.** With satellites that were busy for 118 s in every 120, a job failed an hour before its deadline, "after 8 repairs that ran a step again".

**Cause.** Ground control did not know that a satellite lagged. So each capture that a lag spoiled counted as a failure.

**Fix.** Telemetry says that its sender lags. For an hour after one of a job's nodes has said so, no rerun counts, and the job is not given up for want of a repair.

**Tests.** `tests/simulation/test_lagging_satellites.py`, and `test_a_job_without_a_repair_goes_on_trying_while_its_satellites_lag`.

**Cost.** Such a job is planned again and again: 70 times in seven hours of those lags. A satellite that lies can keep its own jobs trying until their grace ends.

**What is left.** A job still fails if the lag lasts until four hours after its deadline. Two promises meet there: slowness may cost only time, and every job
ends by then. Its data in orbit expires two hours later, so a longer grace would only move the limit. Admission does not look at satellites' lags either.
`tests/known_issues/test_slow_hosts.py` shows the failure.
