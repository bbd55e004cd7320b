# A real constellation

Kestrel is four even Walker shells, and every choice in the planner was first measured on it. Real fleets are launched
in batches to whatever orbit the rocket was going to. Does Overfly run on one from its element file alone, and what
waits does it get?

## The fleet

Planet's 207 satellites, from public two-line elements of June 2022, which are not in this repository. The fleet file
is `examples/kestrel.toml` with a new name, `elements = "planet-2022-06.tle"` in place of the shells, and the epoch
2022-06-23. So it has Kestrel's stations, cameras, processors and crosslinks, and the figures say what these orbits
would give with that hardware. They say nothing of Planet's own service.

201 of the satellites are sun-synchronous, and 179 of those fly in planes within 30° of each other. The other six are
inclined at 53°. So a place passes under most of the fleet twice a day, and under little of it in between.

## The waits

Workloads are from `overfly generate workload --seed 1`, over 24 hours, with 1 to 12 tiles a job. Churn is 5%. Each row
is one run. A refusal counts as an infinite wait. No code had to change, and `overfly check` passed every run.

| run | jobs | deadline | refused | late or failed | p50, min | p95, min | p99, min |
|---|---|---|---|---|---|---|---|
| simulated | 600 | 3 h | 212 | 0 | 117 | infinite | infinite |
| simulated | 600 | 12 h | 3 | 0 | 136 | 402 | 520 |
| simulated, with churn | 600 | 12 h | 5 | 0 | 191 | 508 | 674 |
| simulated | 2,000 | 12 h | 46 | 0 | 207 | 506 | infinite |
| real processes, speed 30 | 24 | 3 h | 4 | 0 | 40 | infinite | infinite |

The real run had half an hour of jobs of up to 6 tiles (seed 2). Its 221 nodes kept speed 30 on three shared cores, in
2.5 GB, with six overruns that made no job late. Its slowest job took 147 minutes. It shows that the fleet runs; it is
too small to compare with the other rows.

The two rows of 600 jobs with 12 hours were run again at commit 69b3f31, and passed the check. Without faults, 2 were
refused, and the waits were 128, 393 and 498 minutes. With churn (seed 1), 4 were refused and 1 was late, and they were
185, 503 and 636.

Kestrel, on real processes with 9,000 jobs and no faults, had a p50 of 38 minutes and a p95 of 63 at that time.

## Why

Mean minutes on the critical path of delivered jobs, from `overfly report`, for 600 jobs with 12 hours each:

| | order | look | processor queue | processing | gathering | downlink | repair |
|---|---|---|---|---|---|---|---|
| no faults | 3.9 | 128.8 | 7.1 | 6.5 | 12.3 | 7.3 | 0 |
| churn | 3.7 | 111.4 | 6.1 | 6.6 | 11.0 | 7.4 | 65.8 |

- **The look is the wait.** It is 78% of the mean without faults, and 408 minutes for the slowest 5%. With a deadline
  of three hours, 182 of the 212 refusals were for too few looks in time. Processors were at most 9% busy over any half
  hour, crosslinks 4% and passes 5%. More planes would shorten these waits, and faster hardware would not.
- **Churn costs much here**: 46 minutes on the mean. 348 of the 595 delivered jobs were planned again, since a plan that
  reaches hours ahead meets many faults. The slowest job was planned again more than a dozen times, mostly for reboots
  of under 20 minutes. "Repair" above overstates the cost, because it includes time in which the first plan would also
  have waited for its look.

Not tried: leaving a plan alone when a satellite that it needs only hours later goes silent. Three faults in four are
over within 20 minutes, and here a look that is given up may not come again for hours.
