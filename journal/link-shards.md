# Link shards, and telemetry in batches

## The problem

The sequencer read, verified, decoded and vetted each message of telemetry by itself. It then encoded two or three changes for every shard, and the whole message again for each shard with a job in it.
It also put one key in the records for each satellite that it had heard, only to note how far it had read. All of that grows with the fleet, the changes with its square, and none of it can be shed.

## What was built

- **A link shard** is the shard that a satellite's name hashes to. A station sends it the satellite's telemetry, on the stream that it already has. It verifies, decodes and vets that, encodes each job's report apart, and hands the sequencer a batch.
- **The sequencer** checks that a signature is new, weighs what the satellite says of itself, and passes each report on unread. A batch waits for the news' share of its loop, like any report.
- **Each change is encoded once,** and waits in every shard's next batch. A batch leaves just before any other message to that shard, and otherwise by a token bucket: one in 50 ms, and four at once after a lull. So `QUIET` is gone.
- **The notes of what has been read** are one page of a ring for each write. Keys of the earlier form are not read, since all that they guard against was signed under another protocol.

## Why it is safe

1. **A shard hears of a failure before the reports that came with it.** In a batch all changes come first. A report may so be overtaken by later news, as on any network.
2. **Replay protection is where it was.** A link shard remembers nothing. The sequencer alone keeps the signatures and judges their age, so a bundle counts once, whichever shard or heir has verified it.
3. **A station forgets telemetry only once it is taken.** A link shard says in its answer to each heartbeat how far it has handed telemetry over. The next heartbeat says how far the sequencer has passed all on,
   and each shard echoes that. The least echo is `taken_s`. A station sends what it has kept again when the term, the shard or the stream is another.
4. **No answer counts as missing while it may lie at a link shard.** The wait there, on its stream and at the sequencer is part of what every shard is told is unread.
5. **Only the sequencer rejects.** A link shard hands over what it cannot believe, unread. It keeps that to four bodies a batch, so that forgeries cannot flood the sequencer.

## Choices

These were weighed on paper, and only the first of each was built.

| question | chosen | not chosen |
|---|---|---|
| Who remembers signatures? | The sequencer, by one look-up. | The link shard. Its heir and the way by the leader would each need that memory too. |
| How do the notes take fewer keys? | A ring, which holds exactly what the keys held. | One time for the whole fleet. It would compare different hosts' clocks, and a clock that is put back would leave the leader deaf. |
| What of a station with no stream? | The leader opens its telemetry. | The leader passes it to the link shard, which may be the very thing that has failed. |
| Who answers reports on ended jobs? | The sequencer still, in `ended_jobs.py`. | A shard, which has no records. |
| Is `Heartbeat` split? | No. Its cost is the write, the wake-up and the dispatch of each message, which a shorter one would have too. | |

## What went wrong on the way

- **The first batches always waited for their gap.** On a fast clock that delayed a report by up to 3 s for no gain, and it changed the order of simultaneous news. Now a batch leaves at once while few do.
- **That first form failed the test of sites that are paused again and again,** by one more repair. Pieces that had lost a pass came back as second copies, and a booked piece missed its slot.
  The commit before fails in the same way if the pauses begin 7 or 11 s later, so the bug is older, and it is open.
- **A link shard could answer its briefing with telemetry** before the next shard had been briefed, which would then have missed the change. All are marked first.
- **The batches at first passed by the shares of the loop,** which had been built at the same time. Under overload they would have held up the writes behind them.
- **The wait at the link shards was worked out again for each suspected satellite,** at every heartbeat. That took 0.6 ms a job in the runs below, and would have grown with both numbers. It is now done only for those that are polled.

## The figures

One run of each, of three times Kestrel at speed 10 with five shards, on five cores of a busy machine. The later commit also has other work on admission, and lacks the last fix above.

    python -m benchmarks stage out --times 3 --speeds 0:10 --minutes 35 --planners 3 --partitions 2 --window 20 35

| for each job, in minutes 20 to 35 | `40ea2861` | `d8ba3308` |
|---|--:|--:|
| messages of telemetry that the sequencer opened | 13.0 | none, but 8.3 batches |
| changes and reports that it sent the shards | 162 | 30 |
| keys put; of which for telemetry | 20.9; about 10 | 12.2; 1.8 |
| its CPU, ms | 36.6 | 35.2 |
| the shards' CPU, ms | 37.6 | 41.1 |

**These runs show no certain gain in CPU.** At four jobs a second a shard gets 11 messages of telemetry a second, so a batch has 1.6, and most of the sequencer's time is idle work.
Batches are capped at 20 a second for each shard and direction, so the gain must come at higher rates, and those were not measured.

At speed 16, in minutes 6 to 22, the sequencer took 21 ms a job. Taking in the batches was 1.3 of that, or 130 µs a message where 50 was the aim. Reading stations' messages, nearly all heartbeats, was 5.7 and sending its own 1.8.
So heartbeats are now its largest cost. They go with the number of stations and not of jobs, and only fewer of them would help.
