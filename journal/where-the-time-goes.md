# Where the time of the main job goes

The question: on a quiet machine, what bounds the main job's wall time and its users' waits, and does p95 hold at 65 minutes?
The machine on which the work is done is never quiet, so one borrowed machine of 32 cores (AMD EPYC, virtual) played the reference day with its churn.

    python -m benchmarks time_spent --fleet kestrel.toml --workload day.jsonl.gz --faults churn.jsonl --speed 120

Each column is one whole day, played to its end, and `overfly check` passed on each. *Before* is `402a67a3`, which behaves as `4dcd0f1e` does.
*After* is `82d9f995`, which has admission with one owner, the shards' own commands and previews. It ran on another machine of that kind, so small differences say nothing.

## The run beside its limit

A run is paced by its clock, so the least wall time is the larger of two figures: all of its processor time spread over 32 cores, and the processor time of the sequencer, which is one thread.

| | before, speed 120 | after, speed 120 | before, asked for 240 | after, asked for 240 |
|---|--:|--:|--:|--:|
| wall time, s | 823 | 814 | 528, at a mean speed of 192 | 512, at 197 |
| all processor time, s | 9,139 | 9,086 | 8,571 | 8,789 |
| ... of which the contact plan, s | 197 | 4 | 5 | 19 |
| all of it, spread over 32 cores, s | 286 | 284 | 268 | 275 |
| the sequencer's processor time, s | 322 | 307 | 295 | 279 |
| **wall time over the limit** | **2.6** | **2.7** | **1.8** | **1.8** |
| p50 / p95 / p99 of a job's wait, min | 37.5 / **63.5** / 91.1 | 37.3 / **63.9** / 87.3 | 42.4 / **76.2** / 103.5 | 42.1 / **75.0** / 103.8 |
| refused, late, failed | 12, 0, 0 | 12, 0, 0 | 13, 2, 0 | 14, 0, 0 |
| overruns | 1,042 | 1,764 | 7,422 | 11,922 |
| a submission, typical; slowest 1%, wall ms | 89; 549 | 64; 457 | 38; 2,404 | 57; 2,416 |

The two changes took only 5% off the sequencer here, and nothing off the whole. The rise in overruns is not traced. The tables below are from before, and those from after differ little.

That limit takes today's work as given, and the load as even. The load is not even, so the run that was asked for 240 met the sequencer's limit in the peak.
The least work that this design needs was estimated at 4,700 s, or 147 s of 32 cores.

## What the processes did

These are shares of each process's life at speed 120, from the kernel's counters. *Sockets and files* is system time, which the kernel does not split further.
Waits are those of the main thread, and disk and sleep are sampled every 2 s, so a row need not add up to 100.

| processes | at once | CPU, s | computing | sockets and files | on disk | waiting for a core | waiting for a message or timer |
|---|--:|--:|--:|--:|--:|--:|--:|
| satellites | 430 | 4,789 | 1.1% | 0.2% | 0.1% | 1.8% | 97% |
| planners | 38 | 1,162 | 3.7% | 0.0% | 0.0% | 0.1% | 96% |
| API processes | 5 | 860 | 16% | 6.0% | 0.1% | 1.5% | 79% |
| the four other sites | 4 | 552 | 14% | 3.6% | 2.4% | 1.2% | 77% |
| etcd | 5 | 417 | 5.6% | 5.2% | 0.2% | 0.1% | 99% |
| other stations | 8 | 328 | 3.8% | 0.8% | 0.3% | 1.6% | 94% |
| shards | 2 | 325 | 21% | 0.6% | 0.0% | 0.9% | 78% |
| **the leader's site** | 1 | 322 | **37%** | 4.3% | 0.0% | 3.3% | 54% |
| the same, asked for 240 | 1 | 295 | **54%** | 5.4% | 0.0% | **14%** | 25% |
| the contact plan, the launcher and the clients | | 384 | | | | | |

## The phases of a job, and the tail

Machines do not finish a phase together here, since jobs come all day. So the first table ranks jobs, by the time of each phase on their critical path, in minutes at speed 120.

| phase | half | 90% | 99% | last | mean up to 90% | mean from 90 to 99% | mean of the slowest 1% |
|---|--:|--:|--:|--:|--:|--:|--:|
| admission and commands | 1.5 | 3.4 | 5.4 | 9.2 | 1.7 | 2.1 | 2.1 |
| waiting for the target, and the capture | 7.5 | 19.5 | 45.1 | 82.2 | 8.5 | 19.3 | 29.7 |
| waiting for a processor | 11.1 | 21.2 | 32.8 | 45.5 | 11.2 | 12.7 | 11.6 |
| computing | 6.1 | 10.4 | 12.2 | 13.6 | 6.3 | 8.2 | 8.7 |
| gathering over crosslinks | 0.0 | 13.7 | 30.1 | 55.2 | 2.4 | 10.2 | 14.8 |
| downlink | 2.9 | 8.6 | 15.1 | 23.9 | 3.8 | 3.9 | 3.0 |
| repair | 0.0 | 0.4 | 33.8 | 82.0 | 0.6 | 8.3 | 31.8 |
| captures in the job | | | | | 6.2 | 9.1 | 9.4 |
| jobs that were repaired | | | | | 14% | 64% | 89% |

**The last jobs are last because of a fault, and then because they are large.** Nine in ten of the slowest 1% were repaired, and a lost capture waits for the next overflight.

| satellites were done with this, in minutes after the last job came | half | 90% | last |
|---|--:|--:|--:|
| capturing | -33 | 4 | 57 |
| computing | -11 | 25 | 76 |
| storing | 20 | 45 | 77 |
| releasing | 39 | 68 | 92 |

| a client's call, wall ms | typical, at 120 | slowest 1%, at 120 | typical, at 240 | slowest 1%, at 240 |
|---|--:|--:|--:|--:|
| submit | 89 | 549 | 38, with the 11,500 tries that were turned away | 2,404 |
| status | 3.6 | 18 | 7.3 | 70 |
| product | 21 | 96 | 28 | 1,014 |

## What follows

- **The waits are the fleet's.** They are overflights, processors and repairs, and ground control has 1.7 of 37 minutes. So they are held, and not tuned.
- **Speed 240 fails at the sequencer.** Admission and commands then take 4.5 minutes in the mean and 26 at p99, while the host as a whole is half idle. The remedy is to give that one thread less to do.
- **Half of the cost is the satellites',** which sleep 97% of the time and pay for waking on cold caches. Fewer wake-ups are the remedy there.
- The API processes and etcd take 14% of the cost, and much of it goes by wall time: they took a quarter less in the shorter run.

## After link shards, shares, packs and fewer wake-ups

The question was whether those changes, measured one by one on busy cores, add up at full size. One borrowed machine of the same kind played `4dc6f1f0`. Both days passed the check.
These runs were not in turn with the earlier ones, so a few per cent say nothing.

| | speed 120 | asked for 240 |
|---|--:|--:|
| wall time, s | 809 | 483, at a mean speed of 207 |
| all processor time, s | 8,939 | 7,975 |
| all of it, spread over 32 cores, s | 279 | 249 |
| the leader's site, s | 320 | 272 |
| **wall time over the limit** | **2.5** | **1.8** |
| p50 / p95 / p99 of a job's wait, min | 37.4 / **63.6** / 89.2 | 41.0 / **71.7** / 98.0 |
| refused, late, failed | 12, 0, 0 | 16, 0, 0 |
| a submission, typical; slowest 1%, wall ms | 62; 382 | 66; 2,333 |
| satellites, s | 4,667 | 4,230 |
| planners, s | 1,066 | 1,162 |
| API processes, s | 923 | 677 |
| shards, s | 418 | 396 |
| etcd, s | 433 | 273 |
| the leader's site: computing; sockets and files; waiting for a core; for a message, % | 36; 5; 3; 53 | 54; 6; 10; 29 |
| admission and commands: half; 90%; last, min | 1.4; 3.4; 8.2 | 3.0; 8.0; 28.0 |

**They do not add up.** At speed 120 the satellites fell by 4% and the planners by 10%, where their own measurements promised about 17% and 23%, and the shards rose by a quarter.
Most of the satellites' gain comes only on a slowed clock. The phases and the tail are as above, to within a few minutes: nine in ten of the slowest 1% were repaired.

On the stage at ten times, the sequencer takes 30 ms a job, as before. No duty has more than an eighth of that:

| duty | ms a job |
|---|--:|
| the event loop, TLS and sockets | 3.7 |
| reading and writing the shards' streams | 5.0 |
| the planners' queue, requests and replicas | 3.2 |
| the ledger | 2.6 |
| heartbeats | 2.5 |
| the records | 2.3 |
| telemetry and the failure detector | 2.2 |
| usage, quotas and passes | 2.0 |
| all else | 6.7 |

It answered up to 29 jobs a second at 86% of its core. The simulated sky could not go faster, so the ceiling is an estimate: about 33.
After the mass failure it answered 459 of 1,077 jobs, and 57 of 234 in the worst ten minutes. A job then costs it 51 ms.

**What stands in the way** is that both profiles are flat. Each part that was moved or batched had a tenth of the cost or less, and a batch of telemetry holds few messages at these rates.
A third of 30 ms needs a sequencer that does nothing but book and write, with heartbeats, stores, passes and clients in another process. Half of a satellite's cost needs fewer bundles for a job, or compiled code.
