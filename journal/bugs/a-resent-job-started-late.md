# A job that was sent again started late

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A job's `not_before_s` counted from the try that was admitted. If its client had waited for longer than its `deadline_s`, it was refused, though it had yet to start (K24).

**Found by.** Independent testing of clocks and batches (model-run).

**Cause.** A stated wait was only ever taken off the deadline.

**Fix.** It comes off `not_before_s` first. The client states wall time, and at the clock's present speed that could bring a capture before the job's true start, if the clock had been slowed or had stood.
So a site keeps the speeds that it has seen, and counts only the mission time that has surely passed: see `ground/network/speeds.py`.

In one outside fault check on an overloaded host, six resent jobs then began 8 s before their first try allowed. Its client seems to have counted 0.46 s in which it still prepared that try. A quarter of a wall second is now left uncounted, which covers a usual client, but would not have covered that run.

**Tests.** `tests/simulation/test_resent_jobs.py`.

**Cost.** One field between sites. Outside a cluster, a site cannot vouch for the clock before its own last start or pause. That part of a wait still comes off the deadline.
