# The leader by duty

The aim was the main job at speed 240 with a p95 of at most 65 minutes, and half the processor time in the leader's thread. Both are missed.
The plan was to split that process between the station and the sequencer. The profile said otherwise, so no process was split.

## Before

`295d0056` played the whole reference day with its churn, asked for speed 240, on 32 Intel cores. A sampler ran in the leader, and simulations ran beside it for a part of the day.

    python -m benchmarks time_spent --fleet kestrel.toml --workload day.jsonl.gz --faults churn.jsonl --speed 240

It took 492 s, at a mean speed of 207. Its 8,127 s of processor time need 254 s of 32 cores, and the leader's thread took 258 s, so the run took 1.9 times its limit.
Its p50, p95 and p99 were 41.0, 71.5 and 98.6 minutes, with 14 jobs refused and none late or failed. The check held.

| processes | CPU, s | computing | sockets and files | on disk | waiting for a core | waiting for a message or timer |
|---|--:|--:|--:|--:|--:|--:|
| satellites | 4,408 | 1.8% | 0.3% | 0.2% | 5.0% | 95% |
| planners | 1,343 | 7.3% | 0.0% | 0.0% | 1.2% | 92% |
| API processes | 576 | 19% | 6.2% | 0.0% | 7.5% | 74% |
| the four other sites | 486 | 22% | 4.6% | 2.8% | 6.7% | 64% |
| two shards | 385 | 41% | 1.3% | 0.0% | 5.9% | 50% |
| **the leader's site** | 258 | **49%** | 6.8% | 0.0% | 12% | 30% |
| other stations | 254 | 5.0% | 1.2% | 0.4% | 7.0% | 89% |
| etcd | 243 | 5.6% | 5.0% | 0.2% | 0.2% | 100% |

| phase of a job, min | half | 90% | 99% | last | mean of the slowest 1% |
|---|--:|--:|--:|--:|--:|
| admission and commands | 2.9 | 7.5 | 14.0 | 20.6 | 5.7 |
| waiting for the target, and the capture | 7.8 | 20.3 | 46.9 | 83.8 | 28.4 |
| waiting for a processor | 11.2 | 21.5 | 34.3 | 50.8 | 9.3 |
| computing | 6.1 | 10.4 | 12.3 | 13.4 | 8.5 |
| gathering | 0.0 | 15.6 | 31.9 | 75.9 | 16.3 |
| downlink | 3.4 | 9.4 | 16.2 | 40.5 | 5.3 |
| repair | 0.0 | 2.9 | 39.3 | 112.9 | 37.2 |

The last jobs are last because of a fault: 93% of the slowest 1% were repaired. A submission took 74 ms at the median and 2.2 s at p99.

| the leader's duty | ms a job | share |
|---|--:|--:|
| the streams to the shards | 3.5 | 13% |
| the event loop and TLS | 3.4 | 12% |
| the station | 2.9 | 10% |
| the planners' queue | 2.9 | 10% |
| the records | 2.8 | 10% |
| telemetry | 2.4 | 9% |
| admission | 2.3 | 8% |
| the ledger | 2.1 | 7% |
| the satellites' stores | 2.0 | 7% |
| word of ended jobs | 1.2 | 4% |
| use of resources, heartbeats and clients | 2.7 | 9% |

With its share of the loop, the station is about 15% of the thread, and not half. A site that does not lead spends most of its time on copies and downloads of products, of which the leader has few.
A split would have gained at most those 15%, less the messages between the two halves, and would have added a process that can die by itself.

## What was tried

Unless it says otherwise, each line is three runs in turn of the reference day's hours 12 to 16, asked for speed 240, on 32 AMD cores that ran nothing else.

| change | without | with | kept |
|---|---|---|---|
| A core for the leader alone (`d73417de`) | It waits for a core 13 to 16% of the time. CPU 75, 67, 64 s. Speed 159, 168, 182. | 5 to 8%. CPU 82, 75, 85 s. Speed 167, 182, 163. One run broke promise 5 for one job, which was not traced. | no, removed in `d535ed4a` |
| Four changes to the leader, on top of that one: see below | CPU 100, 86, 84 s. Speed 119, 161, 169. | CPU 78, 78, 76 s. Speed 157, 159, 169. | yes |
| Twelve planner workers in place of eight (`64d93997`) | Speed 178, 185, 167. Planners 428, 413, 467 s. | Speed 164, 180, 171. Planners 501, 478, 516 s. | no, removed in `a6b1b138` |
| Satellites pinned to cores, or in the kernel's batch class, switched during one day | | no change | no, never committed |
| [Three rules that end a search sooner](the-planners-cost.md#what-changes-plans) | | 7 to 17% off planning's p99, in simulated days | yes, but for one limit |
| [Less work in the shards](what-a-shard-spends.md) | | a quarter off their core | yes |
| [Fewer wake-ups of satellites](cold-caches.md) | | about 3% off their time | yes |

The four changes are these. Only the first was measured by itself, by switching it on the stage. The shares of the others are from the profile.

- A busy stream to a shard is written every 10 ms, and not at every turn of the loop (`46b9ca97`). That gains about 4% of the thread.
- The shard that ends a job tells its nodes, also those that report late (`f9166b13`). That duty was 4%.
- A job's progress and its history pass through the sequencer as bytes (`e9b96a11`, `ae8cfbda`). They are a part of the records' 10%.
- A plan's spans and the slips are summed without a Python call for each item (`80dcfc20`).

## In turn with release 0.4.0

These are the same four hours at the peak, three runs each in turn. The later version has all that was kept, and one more rule of the planner, which was then taken out. No job was late or failed, and every check held.

| | `08fb9c93` | later |
|---|---|---|
| speed, asked for 240 | 176, 178, 169 | 176, 197, 177 |
| p95, min | 77.7, 76.9, 81.1 | 76.8, 76.8, 78.1 |
| refused of 2,123 | 4, 4, 4 | 5, 3, 3 |
| all processor time, s | 2,197, 2,241, 2,374 | 2,225, 1,973, 2,175 |
| the leader's, s | 62, 66, 69 | 62, 56, 63 |
| the shards', s | 126, 125, 128 | 110, 93, 104 |
| the planners', s | 393, 407, 462 | 390, 338, 390 |
| the time for which other tenants held the cores, s | 1, 3, 29 | 53, 4, 43 |

**Only the shards' gain, of 13 to 26%, is larger than the noise.** The leader's is 0 to 15%, and the speed's 0 to 11%.

## After

`aac77bfb` played the whole day as before, on the same machine, with three simulations beside it. This is one run, hours after the first, and that one also bore a sampler and more neighbours.
So the differences are larger than the runs in turn support. The check held.

| | before | after | target |
|---|--:|--:|--:|
| mean speed, asked for 240 | 207 | **229** | 240 |
| wall time; its limit, s | 492; 258 | 448; 215 | |
| p50 / p95 / p99, min | 41.0 / 71.5 / 98.6 | 39.9 / **69.5** / 97.9 | 65 |
| refused, late, failed | 14, 0, 0 | 15, 0, 0 | |
| all processor time, s | 8,127 | 6,873 | |
| the leader's | 258 | **202** | 160 |
| the satellites'; planners'; shards'; API's | 4,408; 1,343; 385; 576 | 3,736; 1,045; 291; 536 | |
| the leader computes; waits for a core; is idle | 49%; 12%; 30% | 44%; 11%; 42% | |
| admission and commands: half; 90%; 99%; last, min | 2.9; 7.5; 14.0; 20.6 | 2.5; 5.1; 8.3; 11.7 | |
| repair: 90%; 99%; last, min | 2.9; 39.3; 112.9 | 1.9; 35.9; 86.7 | |
| the slowest 1% that were repaired | 93% | 87% | |
| a submission: typical; slowest 1%, ms | 74; 2,177 | 86; 1,197 | |

The other phases are much as before. The limit is now all processor time over 32 cores, and no longer the leader's thread. The busiest process is a planner, with 239 s.
No whole day was played at speed 120 on real processes.

## What stands in the way

- **Speed 240 with a p95 of 65 minutes.** The guards that allow for the hosts' delays are in wall time, so at speed 240 they take twice as much mission time.
  A simulated day with those guards and perfect hosts has a p95 of **66.2** minutes, or 65.0 if the commands' guard is not scaled. No saving of processor time reaches the target without thinner guards.
  Besides, the peak brings about 35 jobs a second at that speed, and each costs 0.9 s in all, which is the whole machine. Over half of it is in the satellites, whose [profile is flat](cold-caches.md).
- **The clock is held back by the planners, and not by the leader's thread.** Nearly all of the governor's reports of lag came from the planners' queue being over 120 s long. More workers did not help, since they plan on older ledgers.
  At the peak a repair took two tries, and repairs were 942 of the 1,458 s of planning.
- **The leader's 160 s.** No duty is over 13% of it.
- **Ten times Kestrel.** Its ceiling was not measured again, and heartbeats and telemetry stay in the leader's process. [Past the ceiling](the-bound.md) the rate holds on a stand-in of one Kestrel.

## Wrong guesses

- That the station was half of the thread.
- That a core of its own would make the leader faster. It waited less, but its system time rose from 6% to 15%, and the clock ran no faster.
- That the planners lacked workers.
