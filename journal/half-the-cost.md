# The main job with shards, and an operator's day

## The reference day

One run of each, on 32 quiet cores, asked for speed 120. They were not run in turn, and `overfly check` held on both. So small differences mean nothing.

| | release 0.2.0, at `46979328` | `4ebc29f4` | aim |
|---|--:|--:|--:|
| speed | 117 | 120, in every hour | 120 |
| p50 / p95 / p99, min | 37.6 / 64.3 / 90.8 | 37.1 / 64.2 / 87.2 | p95 of 62 |
| p95 of urgent jobs, min | 63.5 | 52.5 | 50 |
| refused, late, failed | 11, 0, 0 | 12, 0, 0 | 13, 0, 0 |
| CPU, s | 9,886 | 6,768 | 6,300 |
| memory, GB | 19.5 | 11.2 | 8 |
| a first plan at p50 / p99, ms | 30 / 545 | 26 / 238 | |

We had guessed that p95 would fall once ground control kept up. It keeps up now, and p95 has not moved. Routine jobs make way for urgent ones more often, which may have taken the gain, but that was not measured by itself.

A later run, at `d80a7040`, had speed 120 and waits of 37.1 / 63.1 / 85.7 min, with 13 refused and none late or failed. The check held. Tests shared the host for its first minute and a half.
**Urgent jobs got slower, at 56.3 min, and the day dearer, at 7,165 s and 11.4 GB.** [Bargains](bargains.md) are the likely cause of the gain and of both losses, but many other changes came with them.

## The roofline

The floors are estimates from the work that a job cannot do without. They add up to 520 ms a job, and the day above took 752. The last column comes from several smaller runs, and so does not add up to that.

| CPU for each job, ms | at `e5623a60` | floor | now |
|---|--:|--:|---|
| satellites | 495 to 670 | 250 | [about a sixth less](what-a-satellite-costs.md) than release 0.2.0 |
| planners | 347 | 110 | [138 to 169](cheaper-repairs.md) |
| API processes and etcd | 185 | 70 | [127](cost-of-the-records.md) |
| the leader, with its shards | 70 | 30 | [83](shards-in-processes.md) |
| other stations | 97 | 60 | not worked on |

Satellites are furthest from their floor. A job's control bundles make 310 hops, and its pieces 47, so fewer messages are the next thing to try.

## Crowds

One simulation of each, played to its end. `overfly check` held, no job failed, and none was named by `room_taken`. *Missed* is refused or late.

| scenario | at | result | aim |
|---|---|---|---|
| the flood with its faults | `ae3a3d74` | 32.8% of its 500 jobs missed; the others' p95 87.5 min | no worse than 34% and 86 |
| the same with a frame of 41 km | `ae3a3d74` | none missed; the others' p95 85.6 | 2%; 86 |
| the survey with churn | `e4426591` | alerts' p95 29.0, and 1 of 240 missed; all 300 patient jobs on time; the others' p95 73.8 | 30, 1%; 70 |

## In turn with `e5623a60`

The versions took turns on a machine with 32 cores. `overfly check` held on every run that ended, and no job was late or failed.

    python -m benchmarks main_job --speed 240 --seed N --hours 1.5 --lead-in-hours 0.5

| seed | speed: `e5623a60`, `e4426591` | CPU, s | p95, min | refused |
|---|---|---|---|---|
| 8211 | timed out on a starved host, 163 | none, 1,480 | none, 82.4 | none, 0 |
| 8212 | 110, 180 | 2,236, 1,467 | 113.0, 94.6 | 5, 4 |
| 8213 | 117, 185 | 2,020, 1,369 | 106.4, 81.9 | 6, 13 |

That is 1.6 times the speed, where the aim was twice. No run reached 240, so these waits are those of an overloaded host.

    python -m benchmarks main_job --simulate --seed 8201 --hours 2.5 --lead-in-hours 0.5

| | wall, s | p95; of urgent jobs, min | refused |
|---|---|---|--:|
| `e5623a60` | 190, 185, 177 | 97.5; 57.1 | 42 |
| `ae3a3d74` | 178, 163, 164 | 91.0; 59.0 | 44 |

The simulator is 1.1 times as fast, where the aim was three. On this map urgent jobs gained nothing.
