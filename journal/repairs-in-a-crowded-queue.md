# Repairs in a crowded queue

The code of this page was [never released](a-change-that-ci-refused.md). It is in commit `e03468f4`.

## The problem

After [the order of a crowded queue](the-order-of-a-crowded-queue.md), two jobs of the day in daylight still failed, and one with a frame of 41 km.
The same day on `kestrel-real`, with variation, was so slow to simulate that it was stopped at hour 30.

## Why it was slow

We timed every plan of *Africa*: the 642 jobs of the second morning between 22° and 42° east and south of 30° north, moved to the first morning, on `kestrel-real` with variation and churn.
Of 3,157 plans, the 195 that needed a thorough search took 412 s of the 656.

**The queue saw chances that were none.** It counts the gaps in each overflight. Between other jobs' captures, many a gap is too short for the turns, or lies outside the window of the one tile that a repair lacks.
One repair was told that the head of the queue was 3 min away, where it was 264. The quick tier found nothing so early, and two thorough ones then searched the whole fleet.
Now, if the quick tier fails over a crowded place, the captures alone are tried out, and it runs again from where they fit. That repair took 0.2 s, where it had taken 2.2.
A job that has a plan which works gets no thorough search behind such a queue.

**Repairs after a battery's cut** [sought wider slots](slots-after-a-cut.md) up to six times, which was 29% of the planner's time in a profile at hour 10 of the whole day.
A wider slot is free only in idle time, and Kestrel has hardly any. A job that is on time now seeks them only if its product waits 15 min or more after its last step.

| Africa, one run each | before | after |
|---|--:|--:|
| plans with a thorough search, and their CPU time | 195, 412 s | 37, 63 s |
| repairs after a cut, and their CPU time | 81, 25 s | 90, 4 s |
| mean of all plans, ms | 208 | 103 |
| the whole simulation, s of CPU | 1,024 | 681 |
| refused; late; over 210 min or refused | 93; 8; 207 | 93; 6; 205 |
| a new job's plan at p99, ms | 2,514 | 2,557 |

The last row did not gain. It is of jobs that miss their margin by minutes, and get one thorough search before they are refused. That search saves a few, so it stays.

Hours 12 to 15 of the reference day, under churn, made the same 3,119 requests to the planner before and after, and had the same waits (p95 64.0 min). Their mean was 108 and 107 ms.

## Why jobs failed

All three were at 55° north, where the winter's daylight lasts under three hours.

- **Two found the cameras booked until dusk.** The last half hour was kept for repairs, but overflights thin out there. To have an average half hour's camera time took the last 45 to 50 min.
  The reserve is now at least that much. Four other crowded places needed 19 to 32 min, so it hardly changes for them.
- **The third had cameras, and probably lacked room.** Seven overflights after its loss took nothing, on satellites whose stores held up to 100 GB of 128 then or soon after. The same stores caused most `room_taken`.
  A first plan must leave a tenth of each store, but a job that was called forward, or sought a sooner plan, could book it all. Those now leave it too.

The next dawn is no way out, since it comes about 21 hours after such a dusk. To move other jobs' captures is hardly one either: at the first place they faced the same dusk.

**A wrong guess.** We expected the headroom to cost nothing. But many jobs that were called forward then found no room, and each searched the whole fleet for it. At 41 km, 735 such calls took 1,132 s by hour 28.
A waiting job now stops after the quick tier if stores are what it lacks most. Twenty of the slowest calls then took 29 s in place of 95, and two of them found a better plan in place of five.

A slice of the 633 jobs of northern Asia had no failure and no `room_taken` in four runs of the old code. Both need the whole day's load on the stores.

## Whole days

Each is one simulation of the 8,511 jobs in daylight, under churn. *After* has all of this page but the early stop among full stores. The changes were not played one by one.

| fleet | p50, p95, min | over 210 min, or refused | refused | late | failed | named by `room_taken` | a new job's plan: p50, p99, ms | CPU, s | check |
|---|---|--:|--:|--:|--:|--:|---|--:|---|
| `kestrel-flight`, before | 64.8, 284.0 | 762 | 224 | 27 | 2 | 26 | 51, 432 | 6,376 | held |
| `kestrel-flight`, after | 65.4, 292.1 | 785 | 227 | 20 | 1 | 12 | 49, 388 | 6,295 | held |

**So fewer jobs were harmed, but p95 rose by 8 min, and one job still failed.** It lost four tiles an hour before dusk, and nine repairs in a row were refused for want of storage.
What might have saved it is not built: a repair that has no plan would take room from jobs whose commands are still held back. That would not be cheap: most of the jobs that `room_taken` displaced lost between half an hour and two hours.
