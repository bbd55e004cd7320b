# Shares of the sequencer's loop, and of the API's

## The problem

After a mass failure the throttle halved the plans that were made at once for as long as telemetry waited. Telemetry got a turn of up to 200 ms once it had waited for two seconds, so it always waited that long.
Two plans were then made at once, and each of their steps waited for such a turn. The planners and the ledger were nearly idle, and admission got what was left.

## What was built

`model/shares.py` has three queues, for news, bookings and reviews, with the weights 5, 4 and 1. A turn has 10 ms, or half of what the rest of the loop has just taken.

- **A plan's start waits in the queue, and its commit does not.** A finished plan that waited would come too late for its lead time. So the commit runs at once and is counted, and the next start waits until that is paid.
- **While the loop binds, repairs and new jobs begin in turn.** A quarter of the workers means nothing when most workers are idle: by that rule alone, new jobs would take every start.
- **A request that waits for a client or a slow shard steps aside, and queues again at the head.** That replaces three ways of lending a turn, each of which let more plans run than there were workers.
- **The queue's places follow the wait for the share.** So credits no longer depend on whether the leader counts as overloaded. The rest of `admission/queue.py` stays, since credits are stated from its places.

The throttle had hidden two faults of the queue. An operator's flood kept another sender's job behind all of its own, so a sender with half of the workers now lets others pass.
And when the room shrank there was no place even for the oldest client. One is now kept beyond the room. In the flood of [admission with one owner](admission-with-one-owner.md), the longest wait fell from a mean of 0.74 of the test's limit and a worst of 1.08 to 0.67 and 0.79.

## On the stage

These are single runs on five cores of a busy machine. Kestrel with a handicap of 8 takes 80 to 95% of its leader when calm, much as the full command does.

    python -m benchmarks stage out --times 1 --speeds 0:30 --minutes 85 --planners 4 --partitions 2 \
        --handicap 8 --handicap-from 32 --power-cut 37 57 --kill-leader 42 --window 45 85

| minutes 45 to 85 | answered, of 316 | in the worst ten minutes | plans committed a second | telemetry waited, s |
|---|--:|--:|--:|--:|
| `40ea2861` | 40 | 8% | 2.2 | 1.9 to 2.6 |
| shares | 109 | 20% | 2.9 | 0.3 to 1.7 |
| and cheaper checks and sums | 113 | 20% | 2.9 | 0.2 to 1.6 |
| and link shards, at `d8ba3308` | 217 | 41% | 5.1 | 0.1 to 0.7 |

In the last run the repairs had drained by minute 75, and the last fifteen minutes had 92% of their demand answered.

Shares decide who waits, and make no time. Three fifths of this loop are in no queue: heartbeats, the reading of messages, the shards' requests and the records' replies. Bookings already get all that the news leaves.

**Beyond the ceiling the rate still falls.** With `--speeds 0:30 25:20 30:45 --minutes 65 --handicap-from 25` and no power cut or kill, `d8ba3308` answered about 5 jobs a second at first, and 1.6 from minute 45 on, with no election.
Deliveries had then doubled, and telemetry waited under half a second. We suspect the work that is in no queue, which grows with the clock's speed, and did not profile that run.

## Plans as bytes were not built

The design gave that step a quarter of the sequencer. In 9.9 s of samples from the second run, all decoding of the shards' messages had 2.7%, and decoding proposals and encoding requests, plans and entries had 1.7% together.
The sequencer also reads a plan's fields for outages, passes, exchanges and stores, so a `Booking` would have had to repeat most of it. These cost more, and were made cheaper:

| | share of the loop | change |
|---|--:|---|
| asking whether a plan needs unsaved room | 4.4% | It entered the whole plan in the ledger and took it out again. Now only the levels change, and only if an unsaved job shares a store. |
| the analysts' sums | 3.5% | One pass over the rows, and sizes only for what reaches a station. |
| telling the shards of the stations at each try of a job | up to 2.1% | They are told once, with the job. |

The ledger's duty fell from 7.3 to 5.6 ms for each answered job, and that of the sums from 5.0 to 4.4. The gain in admission is within the noise.

## A crowd's handshakes

A handshake cost the API process 4 ms on this machine, which is several answers of 503. Each address had its own pace, but forty addresses together had none, so hundreds of handshakes could fall into one turn of the loop.
A request needs many turns. Tries timed out, and their clients opened new connections.

[A rate that fell with the loop's lateness](credits.md) had starved honest bursts. Now one handshake begins in each turn, and one more for each 10 ms that the last turn worked. An idle loop does them as fast as before.

`benchmarks crowd` needs seven cores. We ran it on five: one for the leader's site, two for the other hosts, and two for the clients.

| ten times the load | usual rate | kept in the minute | tries without an answer | elections | handshakes' share of the API |
|---|--:|--:|--:|--:|--:|
| before, sampled | 42 | 18%, and nothing after 20 s | 31,290 | 1 | 67% |
| few in a turn, sampled | 47 | 71% | 2,739 | 1 | 24% |
| few in a turn | 45 | 89% | 2,063 | 0 | |

The first run does not count by the benchmark's rule, since its clients lagged. An API process died without a traceback in each of the three runs in which we sampled its stack from a signal, and in no other. We blame the sampler, and have not proved that.
The runs ended 15 s after the crowd, whose backlog would take over nine minutes. Under twice the load the fleet kept 98% with no election, and was calm 82 s after the crowd.

Outside a crowd, requests are a sixth of the API processes' time on the stage. The rest is etcd's traffic, the witnesses and the exchange of statuses, and no function has a tenth.
