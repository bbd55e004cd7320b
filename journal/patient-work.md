# Patient work starts later where cameras are in demand

A batch of 300 jobs over one region, each with 12 hours, took the earliest cameras there. Jobs with 11 hours to spare were booked to
finish after 23 minutes, the batch cost 4 s of planning a job, and the urgent tiles in that region had a p95 of 40 min. Other customers'
p95 rose to 78.

A lower cost on a patient job's latency would not help, since the quick search sees only the next hour. So the job's *start* is put off
before the search, to the first run of eight overflights whose cameras are under a tenth reserved, or else to the least reserved run
(`planning/patience.py`). The search then begins where there is room, so it is cheap: 20 ms a job, and 3 ms to choose the start. A start
that is hours ahead also has its commands held back, which makes the job free to move. If the later start has no plan, the job is
planned from its real one.

## What was tried

This is the survey on paper, with the satellites that churn has down avoided, and before room in stores was booked as it is used. Latencies
are in minutes.

| calm share | overflights kept for repairs | urgent tiles: p95 | others: p95 | the batch: p95 |
|--:|--:|--:|--:|--:|
| 0.25 | a quarter | 36.3 | 63.8 | 418 |
| 0.1 | a quarter | 36.0 | 62.8 | 494 |
| **0.1** | **15%** | **32.6** | 62.8 | 544 |

The thinner the batch is spread, the better for the others. It keeps an hour before its deadline besides. With room booked as it is used,
and with [exchanges](exchanges.md) as they are now, the same workload on paper with no satellite down has 22.1, 57.2 and 541.

Simulated to its end with churn, once, the urgent tiles had a p95 of 30.0 and one of 240 was refused. All 300 jobs of the batch were admitted, no job
was late or failed, and the check passed. The others' p95 was 73.3, which misses the aim of 70.

## Limits

- Patience begins at a deadline of eight hours. Jobs in daylight have six, and all queue for one dawn, so there it would delay everybody.
- A job with a limit on cloud, or with captures on different terms of time, is never put off.
- A repair takes the earliest slots, also for a patient job.
