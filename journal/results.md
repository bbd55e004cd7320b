# Results, 4 January 2027

One run each, unless it says otherwise. `overfly check` passed on every run that finished. The commands are
`overfly run --speed 120` and `overfly simulate`, with `--fleet`, `--workload`, `--faults` and `--out`.

## The main job

The reference day with its churn, on real processes, at `7ea2d40`. The 32 cores were shared with fault tests.

| | |
|---|---|
| wait p50 / p95 / p99 | 39.0 / **74.0** / 102.2 min |
| p95 by captures: 1, 2 to 4, 5 to 8, 9 or more | 34.6, 50.3, 68.9, 88.3 min |
| p95 of urgent jobs, of routine ones | 72.0, 74.1 min |
| refused, failed, late | 11, 0, 3 |
| executions per step | 1.01 |
| moved | 120 TB, 1.29 times the simulated day without faults |
| exposure p95 | 34.0 min; all stores empty at the end |
| second copies made again | 332, in 9.1 min at p50, 22.5 at p95 and 45.4 at most |
| saved outputs that lost every copy | 2. So in a simulation, where both holders were erased within five minutes (`custody.md`) |
| planning p50 / p99 | 12.9 / 136 ms |
| speed, start-up, memory | 120.0, 26 s, 8.1 GB |

| the same day, earlier | wait p50 / p95 / p99 | refused, late | planning p50 / p99 | speed |
|---|---|---|---|---|
| `ce80080` | 38.9 / 73.6 / 101.3 | 12, 0 | 11.4 / 126 | 120.0 |
| `817b1b6` | 38.9 / 73.6 / 104.2 | 10, 1 | 13.2 / 136 | 120.0 |
| `08333b3`, on a busier host | 39.3 / 74.2 / 102.8 | 9, 0 | 18.9 / 214 | 120.0 |
| `93492b1`, before `guards.md` and `the-tail-under-churn.md` | 41.7 / 84.1 / 120.0 | 12, 5 | 18.1 / 165 | 114.4 |

## Speed

The reference day without faults, at `817b1b6`, on 32 cores that ran nothing else.

| | wall time | wait p50 / p95 / p99, min | refused, late | re-planned |
|---|---|---|---|---|
| `run --speed 300`, which reached 299.98 | 355 s | 38.5 / 64.3 / 81.8 | 7, 0 | 41, after 153 overruns |
| `simulate`, twice | 407 and 367 s | 36.0 / 60.4 / 78.8 | 5, 0 | 0 |

## Simulated days

At `5379c6f`, before the step guard of 0.5 s and the last fixes. The guard costs about 0.6 min on paper, though the
reference day gave the same p95 with it (see above). Times are minutes. No job failed in any. Seeds 1302 and 1303 are other maps
of demand, from `overfly generate`, and were not used in tuning.

| day | wait p50 / p95 / p99 | p95 by captures | urgent, routine p95 | refused, late | exposure p95 | TB |
|---|---|---|---|---|---|---|
| reference, no faults | 35.9 / 60.4 / 78.1 | 29.7, 42.7, 58.5, 67.0 | 57.4, 60.8 | 5, 0 | 33.6 | 93 |
| with `misses.jsonl` | 36.2 / 61.7 / 82.9 | 30.7, 43.0, 58.8, 69.0 | 59.5, 61.8 | 5, 0 | 33.5 | 95 |
| `day-double`, no faults | 53.3 / 97.8 / inf | 61.6, 76.9, 94.3, 140.9 | 85.7, 98.5 | 311, 0 | 45.8 | 229 |
| seed 1302, no faults | 37.2 / 65.8 / 168.4 | 37.7, 50.0, 66.8, 86.7 | 60.0, 66.0 | 80, 0 | 34.1 | 95 |
| seed 1302, 5% churn | 40.5 / 85.2 / inf | 45.3, 68.7, 82.8, 118.2 | 81.8, 85.5 | 99, 14 | 33.9 | 124 |
| seed 1303, no faults | 37.3 / 90.6 / inf | 60.2, 69.5, 90.5, 151.1 | 78.8, 92.2 | 113, 0 | 33.7 | 92 |
| seed 1303, 5% churn | 40.6 / 112.8 / inf | 71.4, 82.2, 109.9, 167.4 | 97.9, 114.7 | 142, 21 | 33.3 | 119 |

A missed window re-planned 0.88 jobs, and the check counted one as not depending on a miss. Since the fixes in `repair.md`,
"Who is to blame", three days at three commits have counted 0, 0 and 1.

## Two days that collapsed

Both were simulated, stopped unfinished, and **not checked**.

| day | reached | delivered | refused | failed | never answered | p95 of the first six hours |
|---|---|---|---|---|---|---|
| 24,000 jobs, 5% churn | 20:08 | 13,021 | 2,350 | 70 | 3,695 | 159 min |
| reference, 20% churn | 17:58 | 3,460 | 5 | 603 | 1,243 | 123 min |

Once plans queue for longer than a site waits for the leader (`LEADER_WALL_S`), every client gets 503 and asks again. A refusal
is not remembered, so each try is planned anew, up to 16 times, and the queue does not drain. No refusal reached a client after
13:06 in the first, or 10:40 in the second. **This is not mended.** The likely cure is to let a retry join the try that is
still queued, to keep its refusal for a while, and to refuse at once when the queue is long.

## Older runs

These have not been repeated since the planner, the guards and the control sites changed.

| run | commit | wait p50 / p95 / p99, min | refused, failed, late | also |
|---|---|---|---|---|
| leader killed at 14:00, real, hours 12.5 to 15 | after `93492b1` | 48.3 / 71.2 for the 355 in flight | 0, 0, 0 | admissions resumed in 3.1 s |
| 20% churn, first six hours, simulated | `93492b1` | 45.7 / 149.8 / 202.1 | 0, 0, 28 | 1.03 executions per step |
| a plane of ten reboots at 14:00, simulated | `305c104` | 38.1 / 65.6 / 92.1 | 0, 0, 0 | 95 jobs re-planned |
| three times the load for 8 h, simulated | `305c104` | 75.0 / inf / inf | 674, 0, 0 | a refusal took at most 8 mission seconds |

The fault files for the leader and the plane are in `examples/faults/`. The leader's run is
`python -m benchmarks.main_job --workload day.jsonl.gz --faults examples/faults/leader-killed.jsonl --from-hour 13.5 --hours 1.5`.

## Targets missed

- The aims of 60 min with churn and 50 without, and of 24,000 jobs with churn. `the-tail-under-churn.md` has what was tried.
- A simulated day in 5 min: it takes 6.1 to 6.8.
- Urgent jobs at 0.75 of routine: 0.97 with churn, 0.94 without.
- At most 1% refused on other maps: 0.9 to 1.6%. On such maps the hottest place gets more captures than its cameras can take.
- On seed 1303, the 110 min with churn and 90 without: 112.8 and 90.6.
