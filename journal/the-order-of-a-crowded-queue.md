# The order of a crowded queue

## The problem

The day in daylight (`kestrel-flight`, 5% churn) was simulated to its end once, with room booked as it is used, shared exposures and [regrouping](exchanges.md).
Its p95 was 277 min, against an aim of 210. Of 8,511 jobs, 185 were refused, 38 were late and 6 failed, and `room_taken` named 51. A plan took 48 ms at the median and 595 ms at p99,
and the simulation took 7,735 s of CPU. The check passed. With a frame of 41 km it was stopped at hour 31 for being slow, with a p95 of about 180 so far.

For a p95 of 210, at most 425 jobs may be slower than that or refused.

| | over 210 min, or refused |
|---|--:|
| on paper, without faults (p95 231) | 508 |
| first plans in the simulation | 570 |
| as delivered | 789 |

**Faults cost more than the order does.** The slowest tenth took 250 min on average, where their first plans had promised 179. Their first capture came after 102 min and their last after 202,
and each had 5.2 plans. A job that lost one camera went to the end of a queue that was booked for hours, while its other tiles held stores.

**The cameras are full.** At the worst dawn one place orders about twice the tiles that its overflights can take before the deadline. Captures follow each other after 20 s at the median,
where 18 is the least. So little is to be won by packing.

**All six failures had one cause.** Each job lost a camera between 40 and 125 min before dusk, and no repair found another.

## The design

- Over a crowded place, a large job *steps back*: its first plan takes overflights in the later part of its time. So it is sure of a plan, and the front stays open for small jobs and repairs.
- Jobs are *called forward*, the smallest first, until the cameras are booked an hour ahead. Each call plans one job, and knows which satellites are down by then.
- A job's captures are kept within half an hour of each other where that costs it little, and a queued job's commands are held back from one hour ahead, not two.
- A queued job waits for a camera that has just gone down, unless a repair costs it at most 15 min. One that has been down for long is planned around at any cost.
- The last half hour before dusk is for repairs alone, where there is a crowd.

This replaces regrouping, which was removed in "Order a crowded queue at admission, and keep its dusk for repairs".

## On paper

*Africa* is the 890 jobs of the second morning between 22° and 42° east, and *America* the 1,018 of the first day between 90° and 66° west. Each cell has the jobs refused, and those over 210 min or refused.
Each is one run. All but the first two rows keep 30 or 40 min before dusk, which costs America about 20 refusals.

| | Africa | America |
|---|---|---|
| regrouping | 88; 187 | 60; 151 |
| all jobs known beforehand, and admitted smallest first | 68; 159 | 45; 113 |
| calls alone | 96; 195 | 81; 146 |
| calls and regrouping | 96; 193 | 83; 151 |
| **stepping back and calls** | 96; 192 | 84; 156 |
| the same, and regrouping too | 96; 195 | 84; 157 |
| large jobs refused for a forecast of small ones, weakly | 96; 193 | 82; 154 |
| the same, twice as strongly | 117; 183 | 77; 149 |
| the same, over three times as strongly | 128; 192 | 83; 151 |

So without faults no order beats another by much. We had hoped to come near the sorted order, which a prototype had put at a p95 of 200. Its gain comes from *whom it refuses*:
only the largest jobs, from the first order of the evening on. A planner that has admitted those cannot take that back, and one that refuses on a forecast refuses more. The variants were switches in a scratch copy.

A job that steps back is refused unless its captures fit `last_cameras_s` before it must be delivered. All other runs on this page had 40 min or about that.

| | Africa | America |
|---|---|---|
| 20 min | 100; 196 | 83; 155 |
| 40 min | 96; 192 | 84; 156 |
| **70 min** | 92; 200 | 78; 156 |

## With churn

The first row is those jobs' share of the whole day, so it also bears the neighbours' load. The others are simulations of the slices alone, with a prototype of this design.

| | Africa: over 210; over 240; late | America: refused; failed; over 210 |
|---|---|---|
| before | 294; 240 | 63; 4; 184 |
| no stepping back, a tenth of all overflights kept for repairs | 238; 194; 9 | |
| stepping back, and that tenth | 227; 193; 1 | 82; 0; 173 |
| **stepping back** | 219; 185; 5 | |

No job failed in any of the four runs, and `room_taken` named none.
America on `kestrel-real` with variation had 81 refused, 165 over 210 min, 2 late and none failed, and the check passed.

**On another map the waits gained nothing.** The worst dawn of the generator's seed 3 has 1,125 jobs, and its cameras are booked to the deadline in any order. Both rows are of that slice alone, with its own churn.

| | refused | over 210 | late | failed | repairs | plan: p50, p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| before | 463 | 736 | 56 | 0 | 1,230 | 64, 1,703 |
| after | 488 | 731 | 52 | 0 | 900 | 43, 2,509 |

The survey and the flood were simulated once more, with other changes besides this one. The other customers' p95 went from 73.8 to 70.7 in the survey, and from 87.5 to 88.9 in the flood.
Their slow jobs are mostly at the map's two busiest places, far from the batch and the disaster. The survey's urgent tiles went from 29.0 to 32.1, and the flood's missed jobs from 32.8% to 31.8%.

## Cheaper plans

- A job that is refused for the reserve is no longer planned twice more to find out why.
- A repair of a job that has queued gets no more effort for that wait, as a first plan already did not.
- With a wide frame, rides put the head of the queue early, while the processors are booked for hours. The quick tier then found nothing, and the thorough one searched the whole fleet.
  The quick tier now runs again from where the processors are free. On Africa at 41 km, that took the thorough searches for new jobs from 104 to 47.
  The p95 of the wait went from 219 to 222.

Hours 10 to 16 of the reference day have the same waits on paper before and after (p95 53.1), at 90 and 89 ms a plan.

## Whole days

Each is one simulation of the 8,511 jobs in daylight, under churn.

| fleet | commit | p50, p95, min | refused | late | failed | named by `room_taken` | check |
|---|---|---|--:|--:|--:|--:|---|
| `kestrel-flight` | `b5c31896` | 64.8, 284.0 | 224 | 27 | 2 | 26 | held |
| the same, with a frame of 41 km | `546586da` | 63.3, 204.6 | 6 | 4 | 1 | 87 | held |

**So the whole day's p95 did not gain:** it was 277 before. The half hour that is kept at dusk refuses more jobs, and a refused job counts as infinite.
Both failed jobs still lost a capture, and found no other in daylight. [Repairs in a crowded queue](repairs-in-a-crowded-queue.md) has why, and later days.
