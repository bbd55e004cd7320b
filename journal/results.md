# Results, 4 January 2027

One run each, on 32 cores that had up to twice as much work as they could do. `overfly check` passed on all but the
paper run, which leaves no record. The commands are `overfly run --speed 120` and `overfly simulate`, with `--fleet`,
`--workload`, `--faults` and `--out`.

## The main job

The reference day with its churn, on real processes, at `93492b1`. Three small changes to the cores came after it: what
counts against a job's budget, short pauses of a camera, and what a new leader supersedes.

| | |
|---|---|
| wait p50 / p95 / p99 | 41.7 / 84.1 / 120.0 min |
| p95 by captures: 1, 2 to 4, 5 to 8, 9 or more | 39.8, 56.3, 77.3, 102.4 min |
| p95 of urgent jobs, of routine ones | 83.6, 84.3 min |
| refused, failed, late | 12, 0, 5 |
| executions per step | 1.01 |
| moved | 130 TB, 1.23 times the simulated day without faults |
| exposure p95 | 29.7 min; all stores empty at the end |
| second copies made again | 368, in 9.9 min at p50, 20.7 at p95 and 35.8 at most |
| saved outputs that lost every copy | 5. Simulated, the day lost 1, which `custody.md` traces |
| planning p50 / p99 | 18.1 / 165 ms |
| speed, start-up, memory | 114.4, 27 s, 8.1 GB |

## Others

| run | commit | wait p50 / p95 / p99, min | refused, failed, late | also |
|---|---|---|---|---|
| no faults, simulated | `93492b1` | 37.6 / 64.2 / 84.6 | 3, 0, 0 | 106 TB; urgent p95 57.8; 824 s of CPU in the main process |
| `misses.jsonl`, real | after `93492b1` | 37.9 / 66.1 / 88.0 | 5, 0, 0 | 0.85 jobs re-planned a miss; see below |
| leader killed at 14:00, real, hours 12.5 to 15 | after `93492b1` | 48.3 / 71.2 for the 355 in flight | 0, 0, 0 | admissions resumed in 3.1 s |
| seed 901 with churn, simulated | `93492b1` | 43.7 / 109.2 / inf | 138, 0, 22 | not used in tuning |
| seed 902 with churn, simulated | `93492b1` | 41.8 / 111.5 / inf | 112, 0, 34 | not used in tuning |
| 20% churn, first six hours, simulated | `93492b1` | 45.7 / 149.8 / 202.1 | 0, 0, 28 | 1.03 executions per step |
| a plane of ten reboots at 14:00, simulated | `305c104` | 38.1 / 65.6 / 92.1 | 0, 0, 0 | 95 jobs re-planned |
| three times the load for 8 h, simulated | `305c104` | 75.0 / inf / inf | 674, 0, 0 | a refusal took at most 8 mission seconds |
| `day-double`, **on paper** | after `93492b1` | 55.9 / 104.1 / inf | 297 of 18,000 | `benchmarks/paper_day.py` |

The fault files for the leader and the plane are in `examples/faults/`. The leader's run is
`benchmarks/main_job.py --workload day.jsonl.gz --faults examples/faults/leader-killed.jsonl --from-hour 13.5 --hours 1.5`.

In the real run with misses, 19 re-planned jobs had not depended on a miss. The host logged 388 overruns, and the baseline
re-planned 34 jobs with no fault at all on such a host. But that is not all of it: simulated, with no overruns, the same day
re-planned 0.76 jobs a miss, and the check counted 8 of the 197 as not depending on one. That
simulation had a quiet host, took 510 s, and gave a p95 of 65.2 min against the real run's 66.1. The ground was naming the
wrong nodes (`repair.md`). At `84c058b` the check passes, and counts 1 of 226, at 0.85 jobs a miss; that job did depend on one.

A whole day at 20% churn, at `305c104`, was stopped at 12:26 with a p95 so far of 178 min and 39 jobs failed, and was not
checked. So the first six hours flatter it: they are the quiet ones. Two more tries were stopped at 11:00, **unchecked**,
since an hour of that day took up to six minutes to simulate on a busy host. No whole day at 20% has been run to its end.

| 20% churn, simulated, at 11:00 | sent | delivered | under way | refused | failed | p95 so far |
|---|---|---|---|---|---|---|
| `1554bce` | 3,294 | 2,445 | 840 | 7 answered, 128 logged | 3 | 156 min |
| about `87d3c45`, with the planners kept for repairs | 3,381 | 2,418 | 732 | 226 | 5 | 148 min |

All of those failures, and nearly all refusals, were for want of storage. `aa3184b` lets such a job try for an hour longer, and
has not been measured. See `repair.md`.

## Targets missed

- The aims of 60 min with churn and 50 without. `shorter-waits.md` and `repair.md` say where the time goes.
- Urgent jobs at 0.75 of routine: 0.99 with churn, 0.90 without.
- At most 1% refused on other maps: 1.5% and 1.2%.
- A whole day at 20% churn, checked.
- Speed 300: 250 and 287 on the peak hours, on a host that was busy with other work (`a-slow-leader.md`).
- A simulated day in 5 min: it took 8.5, and has not been timed on a quiet host since (`simulation-speed.md`).
- No job re-planned that did not depend on the missed window: the check counts 1.
