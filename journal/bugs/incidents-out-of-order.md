# An incident stayed open for good, and others lost their jobs

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** By reading `estimation/incidents.py`, and then in tests. None of it touches a job, only what operators see.

1. Two lost contacts of a satellite became an outage only once a later outage of it was open. That later one then never ended, and was listed a second time.
2. An outage that was withdrawn, since its witness turned out to be at fault, took its evidence and its jobs with it. No incident had those jobs any more.
3. An outage that turned out to have begun sooner took over a lesser incident's jobs, and did not log them until it next changed.

**Found by.** Its mender, reading the code.

**Cause.** The outage that was opened last was taken for the latest. Evidence was not given back. Only a change of state or end was logged.

**Fix.** The latest outage is the one that ends last. The evidence of a withdrawn outage waits for another explanation. Taking over is logged.

**Tests.** `tests/ground/estimation/test_incident_log.py`.

**Cost.** An incident keeps one failure for each of its jobs in memory.
