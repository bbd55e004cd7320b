# Splitting a running fleet's latency

An operator could ask where the time went of one live job, or of a finished run, but not of today's jobs. The answer must be quick at
90,000 jobs a day, and must not be computed on the sequencer's loop, which is the bottleneck.

## The design

A job's shard splits its latency when it ends, by the walk that `overfly explain` already had (now `model/time_spent.py`), and writes the
seven numbers into the job's record. So they are replicated, archived and backed up with no new mechanism. The API process of the site that
is asked sums them up from its replica of the records and from its disk, and keeps the figures of each segment under its digest.

These were weighed, and not built:

- Counters on the `delivered` event would run on the leader's loop, and cannot give a slowest tenth.
- Paging through `GET /v1/jobs`, or a route in the site's own process, runs on the sequencer's loop whenever the leader is the site asked.
  That is also why the gauges are not part of `/metrics`.
- Splitting only when asked needs no new field, but would unpack every history in the span.

## Against the audit

The first 900 jobs of the Kestrel day under churn, simulated, in mean minutes. Every job got a split.

| | command | access | queue | work | gathering | downlink | repair |
|---|---|---|---|---|---|---|---|
| all, live | 0.3 | 8.7 | 9.4 | 6.6 | 2.4 | 3.2 | 1.1 |
| all, audit | 1.6 | 7.4 | 9.6 | 6.6 | 2.1 | 3.2 | 1.2 |
| slowest tenth, live | 0.5 | 18.0 | 9.7 | 8.6 | 7.8 | 3.1 | 6.9 |
| slowest tenth, audit | 2.2 | 16.2 | 10.2 | 8.6 | 7.3 | 3.1 | 7.1 |

A history does not say when a command arrived, so the uplink counts as access there.

## What it costs

A split took the shard 83 µs on average, and 274 µs at most. With 90,000 made-up jobs of 1,000 customers, whose segments were in memory, the
first report on a day took 1.3 s, the next ones 0.10 s, and one on an hour 0.06 s. The longest pause of the API process's loop was 28 ms.

## What went wrong

The first version read the clock once for `ended_s` and again for the split. A simulated clock stands still meanwhile, so only the test on
real processes showed that the parts were 26 ms longer than the wait.
