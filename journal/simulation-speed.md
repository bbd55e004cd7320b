# The speed of a simulated day

**The problem.** Every experiment waits for the simulator, and at `1170729` one process ran all 494 nodes. Tuning had left a
flat profile (see the first round, below). The aim was four times the speed on 32 cores and twice on 4, with the same
node code, and one result for a seed on any number of cores.

**Where it stands.** Both aims are missed. The table has the 2,123 jobs from 12:00 to 16:00 of the reference day, with churn, in three
alternating runs of `1170729` and `dbcc702`. The two rows ran at the same time, on separate cores of one 32-core host.

| cores | `1170729`, s | now, s | times as fast | aim | `overfly check`, s | memory, GB |
|---|---|---|---|---|---|---|
| 28 | 199 (162 to 224) | 113 (102 to 121) | 1.75 | 4 | 11 | 1.8 |
| 4 | 202 (167 to 226) | 131 (126 to 152) | 1.54 | 2 | 15 | 1.4 |

These are medians and ranges. All six new runs left the same events, history and contacts, byte for byte. On 28 cores they used
610 s of CPU against 272, most of the difference being polling at the barrier. Replaying a day's traces had promised 38 ms a job, and these runs took 53.
A slice has a long idle end, but we have not found out how much of the gap that explains. So the figures marked *replayed* below are good for comparing designs, and are too hopeful as wall times.

Whole days gain less than that slice. Here is the reference day with churn on three machines of 4 cores. Each ran one seed, with the new
code and then the old. The machines differ in speed, so compare along a row.

| seed | `1170729`, s | now, s | times as fast | p95, min: old, new | `overfly check`, s | memory, GB |
|---|---|---|---|---|---|---|
| 0 | 771 | 582 | 1.32 | 67.4, 68.0 | 47 | 2.8 |
| 1 | 693 | 565 | 1.23 | 67.4, 68.4 | 40 | 2.8 |
| 2 | 549 | 428, and 397 afterwards | 1.28, 1.38 | 68.0, 68.3 | 30 | 2.8 |

Real processes gave 67.8 min, so each p95 is within 1% of that. The new code used about 1.4 times the CPU time. On such a machine
`daylight.jsonl.gz` without faults, with 3,600 jobs under way, now takes 622 s and 3.3 GB; it used to be half done after 40 minutes.
Polling at the barrier on 4 cores, with or without `sched_yield`, gained nothing that could be told from noise.

## Where the time was

The 1,054 jobs from 12:00 to 14:00, with churn, on a host that was busy with other work. These are CPU seconds, and each
part was measured once it had a process of its own.

| | CPU, s | |
|---|---|---|
| satellites | 51 | spread evenly over 480 nodes; the exchange is not counted |
| planners | 54 | 1,835 plans; 6 ms for one or two captures, and 60 ms for nine or more |
| the ground | 27 | most of it is the leader, which is one node |

So satellites could be spread out, planners had to be hidden, and the ground would be left as the limit. To compare designs on
a busy host, we noted every process's CPU time at every tick and replayed those traces as if each had a core. Such figures are
marked *replayed*.

## Satellites in other processes

Satellites affect other nodes only through contacts, so this is conservative parallel simulation, and the question is
the look-ahead.

| look-ahead | |
|---|---|
| 0.2 s, the delay that a bundle had in the radio | Not built. It makes 500,000 meetings a day, with about 1 ms of work between two to share among all processes. |
| the contact plan | Not built. A satellite nearly always has two crosslinks open, and half of them change every 65 s, so no partition is ever cut off from another. |
| **1 s, the guard time after a hop** | Chosen. Plans already leave this time, so handing bundles over on whole seconds makes nothing miss its slot. The slice's p95 was 66.3 min, against 65.9 at `1170729`. |
| 3 s from orbit to the ground, so that the two can drift apart | Replayed: 346 to 331 s for a day. Not worth making custody signals late, and losing bundles in flight. |

What makes the result independent of the partition:

- Each end of a contact is its own node's. It learns of the other end from frames, and from the fault schedule, which every
  process follows. A `miss` fault depends on what is offered, so it takes two notices across the contact.
- A tick runs before all other events of its time, and its frames are sorted by sender and receiver.
- Frames and plans are encoded even within one process, since encoding turns some integers into floats.
- Each fault has its own random stream. Each event file has a fixed set of nodes, which is never split between processes.

A world in one process uses the same ticks, so the swarm tests the code that a large run uses.

Frames first went through files in memory, with an append for each receiver. That took 20% of the satellites' CPU time, and shared
memory took it to 15%. Both include encoding and the barrier.

The jobs from 12:00 to 13:30 on a quiet host, one run each, in seconds of wall time:

| cores | processes for satellites | waiting at the barrier | |
|---|---|---|---|
| 32 | 8 | polls, then sleeps | 36 |
| 32 | **12** | **polls, then sleeps** | 33, with 8 planners; 54 with 6 in the first run after installing |
| 32 | 12 | sleeps | 41, for about 60% of the CPU time |
| 32 | 24 | polls, then sleeps | 34 |
| 4 | **2**, 3 or 4 | sleeps | 48 to 51, with planners at any priority |

## Hiding the planners

We had not expected this to be the larger problem. A plan took 4.2 mission seconds, and the faster the rest ran, the less wall time
that was: with the satellites gone, the ground waited for plans as long as it worked (26 s and 27 s on the slice, replayed). A plan
depends on the ledger at its request, so it cannot be started sooner. It can only be given more mission time.

| modelled time of a plan | workers | day, replayed | of which waiting | plans for 9,000 jobs | p50 / p95, min |
|---|---|---|---|---|---|
| 1.5 s a capture | 4 | 427 s | 152 s | 9,365 | 37.6 / 68.0 |
| **2.5 s a capture** | **12** | 346 s | 79 s | 9,685 | 37.7 / 68.6 |
| 3.5 s a capture | 12 | 338 s | 61 s | 10,071 | 37.9 / 68.4 |
| no waiting at all | | 268 s | | | |

Real processes gave a p95 of 67.4 min. **This is a change to the model, and it has a price.** A real plan takes about 0.7 mission
seconds a capture at the nominal speed, so simulated planners are slower and more numerous than real ones. The leader plans up to
30 s ahead, and more plans conflict. Do not use a large simulation to judge the planner queue itself. The time falls back to 4.2 s as the
workers fill up, so that it cannot cause a backlog, and it shrinks with the fleet, so that small fleets keep 4.2 s.
It also shrinks in a fleet larger than Kestrel: see `scale.md`.

## Jobs that only wait

In `daylight.jsonl.gz`, thousands of jobs wait for hours with their commands on board. Their future tasks made stores count as
crowded, so satellites reported each such job every 200 s. They also looked through every waiting task at each sweep, and whenever a piece
came. Now a job with no slot in the next two hours is skipped, and is reported only each time that half its wait has passed, in case its
cancellation was lost.

For the first 3,000 jobs of that file, without faults, the leader's work on telemetry fell from 31 to 12 s of CPU, and control traffic from
598 to 457 MB. That is 4 ms a job, against 6 ms on the reference day with churn. A sweep still compares one number for each waiting job. Under
churn, a waiting job is still repaired whenever one of its satellites restarts, so its cost grows with the length of its wait.

## Shards on cores of their own

From 1,000 satellites on, a shard meets its site once a mission second, and so can have a process (`simulation/stepped_shards.py`). Below is the *critical path* in CPU seconds,
replayed as if every process had a core and there were 12 planners. The host was busy, and each row is one run. The slices are the first 40 minutes of a peak at ten times, with 2,558 jobs,
and the first 100 minutes of one on Kestrel, with 800.

| | critical path | the ground works | it waits for plans | for satellites | for shards |
|---|--:|--:|--:|--:|--:|
| ten times, before | 103 | 89 | 13 | 2 | |
| with shards apart, and [cheaper routes](what-grows-with-the-fleet.md) | 83 | 49 | 30 | 3 | 1 |
| Kestrel | 79 | 27 | 43 | 8 | |
| Kestrel with shards apart, counted as free | 86 | 17 | 59 | 9 | |

The steps added about 5 s to the median wait at ten times. Kestrel gains nothing, so it does without them: whatever the ground saves, it then waits for plans.
A simulation at speed 800 would have to give a plan of 50 ms 40 mission seconds, and the 41 exchanges of that slice took 30 s of CPU between them. So Kestrel's day can get much quicker only
with cheaper plans, or with waits that are no longer true.

Those 40 minutes flatter ten times. In a peak of 90 minutes, the last ten took the ground and its shards together 62 s of CPU for 869 jobs, the planners 160 s and the satellites 88 s.
Their own memory was 8 GB. By the end of that peak 52 of 7,698 jobs had been refused. We stopped the run before its last deliveries, so it was not checked.

Giving a plan at ten times 0.8 s a capture, and not 4.2 s in all, gained nothing. The first 35 minutes had a critical path of 62 s either way, and second tries rose from 18% to 33% of first plans.

No slice shows what grows with the day. A site's sweep lists its products sixteen at a time, and the simulated disk sorted all of them for each list. One sweep of 3,600 products took 0.26 s, and
one of 36,000 took 37 s. The disk now keeps its keys in order, and those take 0.003 and 0.05 s.

The check has [a page of its own](checking-in-batches.md).

## Tried and dropped

- **Pixels only when asked for.** Every capture of a delivered job is asked for in the end. Imaging is 10% of the satellites' time, and
  is now spread with them.
- **Cutting an output only when it is sent**, and **encoding events elsewhere**. These are 4% and 2% of the satellites' time, which is
  no longer the limit on 32 cores.
- **The planner's kernels without reference counts** (`_nrt=False`): 10.4 s against 11.3 s for 458 plans, and two runs of the same code
  differed by more.
- **Interpolation in place of bisection** in the contact table: 66 against 71 µs for a route up, and no gain in the planner.

## What is left

The ground is one process, and most of it is one node. Of its time in a day, estimating jobs' state is 12%, routes for
telecommands 8%, storing products 7%, and the ledger 3%; nothing else has over 4%. A change in a node has every job that ever relied on
it estimated again, which is 7%. Fewer repairs, or quicker plans for the largest jobs, would speed up real runs as well. Stations could
leave the leader's process only with a look-ahead of 0.05 s.

## The first round: tuning one process

The names in this part are of its time. A day with churn then took 547 s of CPU in the main process, and 87 s of waiting for plans.

**How we measured.** Two versions ran side by side on one slice from 12:00, and were compared by the main process's CPU
time. The same code then differed by up to 5%, so smaller gains are read from shares of a profile. A change that should
alter nothing had to leave the same events, history and contacts, byte for byte.

### Where the time went

A day at `1554bce`, by samples of the main process. It waited for planners in 19% of them. The rest is flat: no line of
work has over 4%. A job is 234 pieces put in stores, 50 crossings of a piece, 84 of a letter and 22 executions. An idle
fleet costs 0.35 s an hour.

| | share |
|---|---|
| stores: cutting, checksums, the index, scrubbing | 11% |
| imaging | 8% |
| the timeline | 7% |
| satellites' sweeps | 6% |
| ground control's cases | 5%, and about 18% of CPU time under churn |

### What we kept

| step | gain | record |
|---|---|---|
| A piece that arrives wakes only the shipments of its own output. A sweep finds what is overdue once, not once a job. Custody is not reviewed before the first contact that it waits for. Outputs remember their hash. Closed contacts leave no cycle to collect. | 27.4 to 25.4 s for 500 jobs | the same; under churn two pieces of one repair swapped places on a link |
| Contacts are planned ahead by another process. | a plan no longer stalls about 1 s for each two hours | the same |
| A plan takes 4.2 mission seconds, not 3. The leader plans 4.8 s ahead anyway, so orders leave no later. | waiting, by the day's trace: 70 to about 48 s | differs: see below |
| A belief is formed a shipment at a time, not a piece at a time. | 7.5% to 6.6% under churn | the same |
| A capture's angles come from one position, worked out without arrays. | 2.6% to 1.0% | the same |

With all of it, and with `pauses.md`, which did away with 38 timers a capture, 1,323 jobs went from 52.0 to 46.8 s of CPU
and from 15.1 to 11.6 s of waiting. Other work landed between the two.

With 4.2 s, four seeds of 700 jobs under churn gave a p50 of 2,389 s against 2,386, and a p95 of 4,610 against 4,567. Between
seeds the p95 ranges from 4,512 to 4,718.

### What we tried and dropped

- **Imaging in another process**, eight executions to a message. With imaging left out altogether, 700 jobs took 23.0 s
  and not 28.1, so this looked like the one large gain. But a message cost about 0.5 ms, and its answer had to be waited for:
  29.4 s of wall time against 29.3. Larger batches and buffers changed nothing.
- **Imaging while waiting for a plan.** The waits are a few long ones, for the largest jobs, and the work at hand runs out:
  1 s of 30, for a new port.
- **Stand-ins of 200 bytes** for all outputs but the product, to spare the caches: 23.0 s either way. The cost is in the
  number of pieces, not in their bytes.
- **A planning time that grows with the job.** A plan takes 5 ms for one capture and 41 ms for twelve. With 1 s and 0.6 s a
  capture, the day would wait 24 s for plans; with 1 s and 1 s, 11 s. But the leader then plans further ahead for every job,
  and the second raised the p50 by 15 s. Waits come first.
- **Huge pages** (`PYTHONMALLOC=malloc GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): nothing on a slice, and 379 s against 401 on
  the day. They must be set before Python starts.
- **MessagePack in place of pickle** to the planners: 1% under churn, for twenty lines. To the check's workers: 0.8 s of 57.

Encoding events, which we had suspected, is 2%, and collecting garbage under 1% of a day.
