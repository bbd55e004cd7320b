# Shards send their own commands, and take the stations' reports

## The problem

Every command, every message to a station and most stations' reports passed through the sequencer, which decoded, signed and encoded each.
That was about 22 messages for a calm job, and [three to four times as many](one-machine-for-ground-control.md) after a mass failure. They cannot be shed, since they keep the second copies.

## What was built

Each shard opens a stream to each station that the leader hears, with its site's keys. It signs its commands and sends them there, and the station sends its reports back on the same stream.
The sequencer still logs the events and holds the fence, and passes on the bytes for a station that has no stream. Each such deed is a request, and its reply confirms it. That replaced `Echo`, `AwaitDeeds` and `Direct`.

## Why it is safe

This weakens rule 1 of [shards at several sites](shards-at-several-sites.md). The others stand, and so do the one writer and the order of its writes.

1. **A replaced shard can send only what a deposed leader could.** An unfenced command follows from a write that has completed, and bears its revision.
2. **Orders that delete pass the fence,** as signed bytes.
3. **An event is logged before its commands leave.** A job's messages wait until all its events are confirmed. The reply brings the witnesses' mark, which the commands carry.
4. **A job is not closed until word of its end has left.** Otherwise a shard that died in that round trip would leave nobody to send it.
5. **A stream that ends loses nothing.** TCP gives it up after 2 s without an acknowledgement, and both ends then send the last 4 s of it by the leader.
6. **A shard believes no more than the leader did.** It makes the same checks, and returns whatever it cannot use to the leader. That alone logs rejections and answers on ended jobs.

## Choices

These were weighed on paper, and only the first of each was built.

| question | chosen | not chosen |
|---|---|---|
| How is a lost message noticed? | By the end of its stream. | By acknowledgements, which would double the messages. |
| How does a shard learn that `booked` is logged? | By the reply to that event. It delays a command by one trip between two sites. | By logging it with the write. The sequencer would then build the event, or wait for the shard's. |
| What of a report with no stream? | The leader reads it, since it needs the job's key. | An envelope with the key. That is one more kind of message, for a path that is seldom taken. |
| Does a lone shard use streams? | Yes. | No. Then most tests would play only the fallback. |

## What went wrong on the way

- **An heir told no satellite of an end that it had inherited.** It told only those to which it had sent commands, which were none, and the plan's destinations. It now tells every node with work in the plan. The fault was older, but its window had been short.
- **A product was taken for lost,** when its station's stream had been cut for an hour and was first tried by the report. Idle streams are probed every 5 s. A cut in those last seconds still costs up to 2 s, which at a high speed can cause a repair. The shard's site is then among the nodes named.
- **A command for a station that had restarted waited for the old stream to time out** (swarm seed 1000000000000005). The shard now ends that stream as soon as it hears of the restart. The simulated stream is also reset by the new process, as TCP's is.
- **Some tests of late reports went on passing, and tested nothing,** since they delayed reports at the leader. Each now runs on both ways.

## The figures

One run of each, of three times Kestrel at speed 10, on four cores of a busy machine. The later commit also has the cheap work of `3b5ddd3b` taken off the leader, and five shards in place of four.

    python -m benchmarks stage out --times 3 --speeds 0:10 --minutes 45 --planners 3 --partitions 2 --window 30 45

| for each job, in minutes 30 to 45 | `6cc3b173` | `79bfa7ad` |
|---|--:|--:|
| commands and messages to stations that the sequencer got from shards | 12.1 | 0.6, all fenced |
| echoes and requests to confirm | 1.8 | none, but 3.1 deeds get a reply |
| stations' reports that it read | 10.7 | 0.2 |
| uplinks and ends that it sent | 13.3 | 1.1 |
| its CPU, ms | 38.8 | 36.8 |
| its CPU in minutes 5 to 30, ms | 31.7 | 30.9 |
| the shards' CPU, ms | 34.9 | 40.9 |

The later run is spoiled in minutes 31 to 33, when all five sites stalled together for seconds, probably on their one disk, and an election followed.
**The gain in a calm fleet is 1 to 2 ms, where 5 had been estimated, and one run does not show even that for certain.** At four jobs a second most of the cost is idle work and telemetry.
Ten times Kestrel, its 14 shards and a mass failure were not measured. Each further shard costs the sequencer one more copy of every change, until telemetry comes in batches.
