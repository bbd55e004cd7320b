# Shards in processes

## The problem

One loop did every job's work, and at the peak of a Kestrel day it held the clock back while half of the cores were idle. [The leader had been split](sequencer-and-shard.md) into a sequencer and
one shard, but both ran in one process, and shared their site's membership, records and keys.

## The design

A shard has a clock, the contact plan and its stream. It logs, sends and reads only through the sequencer.

| question | chosen | not chosen |
|---|---|---|
| What stops a shard that has been replaced? | The sequencer closes the link of its epoch. That is one check, and covers writes, orders and events. | Giving shards their own connections and keys. Each would need a fence, and the renewal of keys would have to reach them. |
| How does a shard see the stations? | It is sent the site's verdicts when they change. | Passing on heartbeats. A shard that was behind would take its own lag for their silence. |
| How does a new shard learn of the fleet? | By the same changes as the others, in `FleetKeeper.so_far`. | A pickle, which could not be sent to another site. |
| Where do fenced orders wait? | At the sequencer, which sends them as soon as the records have answered. | At the shard. An order could then wait out a pause on the stream, after its term was confirmed. |
| Who answers a report on a job that has ended? | The sequencer. | The shard, which would only have asked the sequencer to read and to send. |

These alternatives were weighed on paper, and not built.

## What several shards broke

**Writes were no longer in the order of their commits.** With one stream, a repair was always saved before a plan that took its slots. With two, the later plan can overtake it, or the repair's shard
can die, and its old plan must then hold again. Ordering the writes would let one frozen shard stop them all. So a change is *unsaved* until its write is queued, and a plan that touches what it has
freed counts as a conflict. A change that spans shards is written once all have asked, or else taken back whole.

**Tickets count one leader's refusals.** Counted by each shard, a high ticket from one would have passed at another, and a new shard would have forgotten them. The sequencer counts them.

**A frozen shard could hold every planner.** A repair keeps its turn while its shard builds the request. It now lends that turn to others after one heartbeat.

## Measured

| | |
|---|--:|
| from `shard_lost` until the new shard has announced the first, and 24, of its 30 jobs | 57 ms; 102 ms |
| from `elected` until the first inherited job is announced, in six changes of leader | 11 to 28 ms |
| a stopped shard is given up after | 2.2 s |
| checking and entering a plan of 27 reservations, before and after each became one compiled call | 127 µs; 51 µs |
| releasing it | 52 µs; 33 µs |

The first three are from `benchmarks fault_check --parts`, on a loaded host. The shards start while the sequencer reads the records.
The ledger's arrays were the same, byte for byte, before and after. Check and entry stay two calls, since the flight limits are checked between them.

Five hundred swarm seeds with one to four shards, a delayed stream, kills and freezes kept every promise. They found no bug, so the three faults above were found by reading.

## What it costs

`benchmarks main_job --seed 23 --hours 0.75 --lead-in-hours 0.25` has 531 jobs. It ran on 32 cores, three times each and alternately, with release 0.2.0 and with two shards.
The later version has other changes too, so only the leader's figures say anything of shards. In the first three runs the host withheld CPU: both of those of the release ran out of time, and the other reached speed 99.

| | release 0.2.0, one run | two shards, two runs |
|---|--:|--:|
| the leader's main process, s | 45.3 | 25.4; 25.4 |
| another site's, on average | 10.6 | 8.7; 8.7 |
| the shards | | 27.6; 27.3 |
| what leading adds to the main process, ms a job | 65 | 31 |
| the same with the shards | 65 | 83 |
| speed, of 120 | 108 | 118; 120 |

So the busiest loop has half the work, but the sum has grown by a quarter. The aims of 10 ms for the sequencer and 30 in all were missed. In a simulation the controllers take 16 ms a job,
and the shards here take 52. The rest has not been profiled. One guess is that every heartbeat and every message of telemetry wakes every shard.

## What is left

- Shards were children of the leading site, and ended with its term, until they were [spread over the sites](shards-at-several-sites.md).
- A site still holds each live job twice, in the sequencer and in its shard.
- Working out a timetable for a review is 38% of the controllers' time under the profiler.
