# Searching from the head of the queue

**The problem.** The quick tier looked 70 minutes past a job's first access window. Over a crowded place those overflights are booked, so the job
went on to the thorough tiers. They search the whole fleet for routes, although only the cameras were short.

**The design.** Before any tier, `candidates/queue.py` finds when the cameras could have taken all of the job's tiles.

- Each tier counts its horizon from there. So does its effort, since no search shortens a queue.
- If the cameras never have time, the job is refused before any route is sought.
- If the queue alone makes the job late, only the quick tier runs, to find a deadline to suggest.
- After a late plan, the wider search ends ten minutes past the deadline.

The head counts cameras and the room for a raw tile, and no processors, since a tile can be offloaded. So it is a lower bound, and a refusal may rest on it.
A refused routine job is still tried as an urgent one, which keeps its reason true.

**Measured** on paper without moves, one run each on a busy host, against `f81caf14`. The newer version also has shared exposures and patient work, so the waits are not
this change's alone. The mean leaves out the three slowest plans, since the slowest also computes the contact plan.

| slice | version | thorough searches | plan: mean, p99, ms | refused | p95 of the wait, min |
|---|---|--:|--:|--:|--:|
| daylight on `kestrel-flight`, hours 0 to 4, 897 jobs | before | 37 | 95, 804 | 0 | 96.1 |
| | after | 0 | 79, 392 | 0 | 77.2 |
| flood, hours 1.8 to 2.7, 939 jobs | before | 261 | 42, 218 | 23 | 170.2 |
| | after | 55 | 43, 295 | 29 | 172.1 |
| the survey's beginning, 199 jobs | before | 50 | 66, 1,452 | 0 | |
| | after | 0 | 37, 1,427 | 0 | |
| the reference day with moves, hours 12 to 13.3 | after | 0 | 69, 338 | 0 | 47.5 |

**What it costs.** Finding the head is 0.6% of planning on the reference day.
A refusal in the flood took 213 ms, where it had taken 135. The worst dawns of the whole day were not measured here.

**The flood's refusals.** Each of the 29 refused jobs was planned again on the same ledger with the head switched off, and none got a plan.
So the count depends on how the earlier jobs were packed. These are the refusals of slices that all end at hour 2.7:

| first hour | 1.75 | 1.8 | 1.85 | 1.9 | 1.95 | mean |
|---|--:|--:|--:|--:|--:|--:|
| from the head | 23 | 29 | 25 | 21 | 23 | 24.2 |
| from the first window | 22 | 20 | 24 | 25 | 20 | 22.2 |

The slice above was the worst of five. A cost of about two refusals in 900 jobs is possible, and is within the scatter.
More effort for queued jobs left the 29 as they were, and so did more rides. A wider search in haste turned 29 into 24, but 21 into 24 too, and was dropped.

**A bug: the wrong reason.** Four of the 29 blamed the processors, although the cameras' queue was over 9,100 s of a wait of at most 10,400.
The whole wait for a capture was blamed on what ran short most often, and a search from the head counts many busy processors beyond the queue.
The time in the queue is now never blamed on processors, since the head does not count them. No refusal in the five slices names them any more.
