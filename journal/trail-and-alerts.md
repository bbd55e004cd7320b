# The audit trail, pauses and alerts

A trial by a new operator found that nobody could tell who had done what, that Prometheus needed an operator's token, and that
a fleet whose satellites had all been stopped for 80 minutes looked well and went on admitting jobs.

## Where the trail lives

It must agree with the records after any fault, so it is in them, and is written in the commit of the change. A log file
would lose the entry of a leader that dies just after that commit. The other options were weighed, and not built:

| option | trouble |
|---|---|
| one value that holds the latest entries | every cancellation would write megabytes |
| one numbered series | any site changes tokens, and a leader that loses a compare-and-swap to one must resign. An analyst could also push out the tokens' entries by cancelling jobs. |
| keys by time, which a task trims or archives | a second writer, and no bound while it lags |
| **a ring of 10,000 keys for each topic** | what is older is only in backups |

Each topic already had a single writer, so its count needs no lock. A new leader reads the counts, the pause and the last backup's time
in the read that it made anyway for what it has learned, so a takeover takes no more round trips. A change to outages now goes through the
writer's queue: outside it, two commits could pass each other and put a count back.

## Pausing

A job that is being planned when the pause is committed has its reservations before anybody could refuse it. Rather than undo those,
the leader answers the pause once such jobs are decided. The refusal is sent as a `limit`, because a STAPI search takes any other 409 to
mean that there is no opportunity.

## What to page on

The age of telemetry was the obvious metric, and is the wrong one. Satellites report only when something happens, so in the test of a
fleet without faults it passes an hour. The rule uses the time since a step should have ended with nobody heard. The plans are read for
that only after five minutes of silence, and only when Prometheus asks.

The tests give `promtool` samples from simulated faults, and not series written by hand, which would only repeat each rule's threshold.
