# What is left in the sequencer

## The problem

After steps 1 to 7 of the redesign, the sequencer takes 30 ms a job at ten times Kestrel, where the aim was 10. A rough one that only booked and wrote took 5.6.
Two steps were still open: plans that pass through it as bytes, and one telecommand for all of a shard's housekeeping for a satellite. Each was measured before it was built, and **neither was built.**

## What it does for each job

These are runs of the stage on five cores of a busy machine, with whole stacks sampled by processor time. The rough sequencer had no heartbeats, telemetry, quotas or checks of a job, and it ran at 43 jobs a second or more.

| for each job | three times, 7 jobs a second | ten times, 9 a second | three times after a mass failure, 3 a second |
|---|--:|--:|--:|
| heartbeats in; out | 23; 23 | 52; 51 | 49; 49 |
| batches of telemetry; the messages in them | 7.3; 12.6 | 8.8; 14.0 | 13.0; 27.6 |
| batches of changes to the shards | 16 | 30 | 35 |
| the shards' requests, such as to save or to log | 5.2 | 4.8 | 9.0 |
| tries at a plan | 1.2 | 1.3 | 2.0 |
| transactions | 3.3 | 2.5 | 3.5 |
| its CPU, ms | 27 | 31 | 65 |

A new plan is decoded once, and encoded three times: as a check, for the records and for its shard. So plans are about five of the 100 to 200 things that are decoded or encoded for a job.

| at ten times, by what began the work | share |
|---|--:|
| plain stations' heartbeats, in and out, with their sockets | about 30%, or a tenth of a core at any rate of jobs |
| a new job, from its try to its answer, without the ledger | 18% |
| the ledger | 7% |
| telemetry, once it is decoded | 7% |
| decoding the shards' streams, and writing to them | 10% |

## What was weighed

A change had to gain 3%. Each figure but the first is the most that the profile or a count allows, and no prototype.

| option | gain | |
|---|---|---|
| Fewer repeated look-ups for each heartbeat and job | about 5%: see below | built |
| Plans as bytes, with their sums from the planner | Decoding the planners' answers is 0.7%, encoding entries about 1%, and the sums 1.3%. | Exchanges, overstays, passes, outages and closing all read the plan, so each would need a summary of its own. |
| One telecommand for a shard's housekeeping for one satellite | In a simulated hour of Kestrel with a power cut, a tick of 2 s would join 116 of 7,081 telecommands, and one of 30 s 274. On the stage at three times, with five shards, it was 12 of 5,914. | Jobs of one shard seldom have word for one satellite at once. Seven in ten telecommands are `Execute`. |
| One report for all of a station's spares | Nearly none at the sequencer, since reports go straight to each job's shard. It was not counted for the shards. | |
| Changes that alter no verdict wait for the next heartbeat | All writes to the shards' sockets are 4 to 5%, and a third of them would go. | The replicas would be up to 30 mission seconds old at speed 120. |
| The site works out a job's fingerprint, sizes and empty pixels | 3% in all, less their decoding. | The sizes of a job that reads products are known only at the leader. |
| The collector of cycles | 0.7 to 1.4%. It ran 5 to 19 times in a window, and never in full. | |
| Huge pages for the leader's heap, by `MADV_COLLAPSE` | None was seen. This was tried, by turns of a second within one run. | Each collapse stopped the loop for 0.3 to 0.7 s, which also spoiled the comparison. |

## What was built

- A decoder for one type looked its type up in a cache for each message, and Python hashes a union anew each time. A heartbeat took 6.5 µs to decode, and now takes 1.8.
- A heartbeat no longer goes through the tests that are for other messages, and reading the clock takes a call less.
- A plan's resources are numbered in one pass, the nearest slips are found by NumPy, and the disks' room is worked out only for the sites where only they count.
- A look at whether a planner is frozen takes 9 µs where it took 23.

The swarm's logs are equal on 40 seeds. The parts were not timed one by one on the stage, where each is below the noise.

    python -m benchmarks stage out --times 3 --speeds 0:20 --minutes 25 --planners 4 --partitions 3 --window 5 25 --seed SEED

| ms a job, before and after | seed 0 | seed 3 | seed 4 |
|---|--:|--:|--:|
| the sequencer | 21.4; 21.0 | 21.2; 17.2 | 19.7; 19.7 |
| etcd, which did not change, and so shows the machine's noise | 17.4; 17.6 | 18.0; 16.3 | 16.3; 16.8 |
| the gain, in proportion to etcd | 3% | 10% | 3% |

Seed 0 was played before the last of those changes.

## Wrong guesses

- We expected plans to be a large part, since they are most of the bytes. The cost goes with the number of messages and not with their size.
- We expected a hot spot in what grows with the live jobs, or after the mass failure. The reviews of stores and the exchanges stayed under 3% each. The run at ten times had fallen behind on five cores by minute 30, so that is not sure for a full fleet.
- Warm loops mislead. A heartbeat costs the leader about 160 µs from its socket on, since each wakes a process whose caches are cold.

## What would reach the aim

Nothing small. Heartbeats, telemetry and the failure detector would have to leave the sequencer's process, with a way for its verdicts to stay in order with the writes. That splits the election across two processes, and was not begun before a release.
