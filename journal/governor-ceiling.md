# A governor that remembers its ceiling

## The problem

On the busy hours of Kestrel, 32 cores do not quite bear speed 120. The governor slowed the clock by a fifth in every round
with lag, and then doubled it back to the speed that had just failed. Each overload made repairs, which made the next one.

The work on correctness since `e5623a60` had also added cost: a barrier in Raft's log for reads, signed outputs, the stream between
the sequencer and its shard, and one codec. Nobody had measured how much.

## What was measured

    python -m benchmarks main_job --from-hour 13 --hours 1.5 --lead-in-hours 0.5 --seed 7301 --checkout ...

The versions took turns on one machine with 32 cores. "Before" is the code just before this change, and each of the two changes was
added to it by itself. Three rounds were planned, but the time ran out in the second. The host had other tenants, most of all
during the first run. **So these are single runs, and small differences mean nothing.** Waits are in minutes.

| seed | version | speed | p50 | p95 | refused | CPU, s | satellites | planners | API | etcd | leader |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7301 | `e5623a60` | stopped after 330 s, at 2 h 46 | | | 19 | | 1,738 | 794 | 328 | 201 | 183 |
| 7301 | before | 82 | 43.8 | 103.5 | 17 | 2,430 | 1,175 | 442 | 241 | 177 | 112 |
| 7301 | with the ceiling | 114 | 40.8 | 94.6 | 17 | 1,849 | 910 | 300 | 186 | 138 | 67 |
| 7301 | with 16 planners | 68 | 48.4 | 105.1 | 17 | 2,938 | 1,359 | 612 | 282 | 205 | 141 |
| 7302 | `e5623a60` | 100 | 43.0 | 81.8 | 1 | 2,069 | 993 | 455 | 189 | 117 | 90 |
| 7302 | before | 83 | 46.1 | 86.0 | 3 | 2,389 | 1,123 | 490 | 235 | 175 | 110 |
| 7302 | with the ceiling | stopped after 134 s, at 3 h 06 | | | 3 | | 787 | 342 | 158 | 128 | 68 |

Every run that ended kept every promise. The last one was stopped for lack of time, with 19 of its 1,000 jobs still under way.

One more pair was played later, on a quiet host, with the ceiling in place. Both runs kept every promise. The new code had the same
waits as `e5623a60`, a slightly lower speed, and 7% more CPU.

| seed | version | speed | p50 | p95 | refused | CPU, s | satellites | planners | API | etcd | leader |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7311 | `e5623a60` | 120 | 41.1 | 63.7 | 0 | 1,523 | 780 | 246 | 140 | 95 | 53 |
| 7311 | with the ceiling | 117 | 40.2 | 62.7 | 0 | 1,636 | 798 | 274 | 160 | 127 | 61 |

## The ceiling

The clock now comes straight back only to 85% of the speed at which nodes lagged. That ceiling rises slowly at first, and faster
the longer nobody lags. Below half of it, the clock is slowed only in every third round, because a backlog takes time to clear.

`test_the_clock_stays_near_what_the_host_can_bear` has a model of a host that falls behind. These are the clock's speeds in it.

| the host bears | before: least, mean, most | with the ceiling |
|--:|---|---|
| 30 | 1, 24, 88 | 16, 29, 34 |
| 60 | 8, 51, 120 | 35, 59, 68 |
| 90 | 61, 89, 120 | 52, 88, 102 |

The price is a slower return when the cause of a lag has gone for good. From a crawl it takes up to 50 s, where it took 5.
A model of stalls that keep coming showed that the ceiling had no floor, and could take the clock to a standstill. It now stops at the slowest speed.
A brief lag still costs no speed.

## What lost: 16 planners in place of 8

The guess was that jobs queue for planners while cores are idle. In its one run, the clock was slower and planning took 38% more
CPU. More plans made at once probably lose more conflicts, but that was not counted. The code is in the commit "Give a site twice
the planners where there are cores for them". Try it again once a plan that lost a conflict is mended, and not made afresh.

## What the work on correctness costs

On seed 7302 it took 15% more CPU than `e5623a60`, and etcd took 50% more. A slower run also pays for more heartbeats, so per second of wall
time the figures are 2% and 32%. Each barrier is a write to Raft's log, which is the likely cause in etcd.

A sampling profile of a light run, with 173 jobs, shows where the new code is. The barrier took 1.3% of the API processes' time.
Decoding took 4% of all stations' time, which includes the leader's. Checking the format of a disk at the start took 1% of the satellites'.
None of this has been cut yet. The next thing to try is fewer reads of the records, since every one may need a barrier.
