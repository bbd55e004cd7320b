# The planners' cost

The planners took 230 ms for each job of the main job, and the target was 130 with a p95 that rises on no map. They now take 23% less, with the same plans. The target is missed.

## How it was measured

A simulated hour and a half of the peak with churn, about 800 jobs, recorded every request and every change to the ledger. Playing that record into a planner gives the real mix of
first plans, repairs and exchanges, at 223 ms a job, and a digest of every answer. Other work shared the machine, so one run's time is good to about 5%.

`perf` put 48% of the time in kernels. Of the whole, 8% was two atomic instructions, with which numba counts references to the twenty arrays of a `Network` at each call between kernels.
About 7% went to working out the types of nested tuples at each call from Python, and about a third to the Python of the trial loop.

## What was kept

| | gain |
|---|--:|
| `lean_kernel`: no counting of references in kernels that make no array | 7% |
| `direct` calls in the trial loop, a queue of plain tuples, and nothing worked out twice in a trial | 16% more |

| every fifth request, old and new in turn | before, s | after, s | |
|---|--:|--:|--:|
| the public map | 29.2 | 21.4 | 27% less |
| map 7 | 41.2 | 33.4 | 19% |
| map 11 | 33.1 | 25.0 | 24% |

Every answer had the same digest, so no wait changes. `lean_kernel` uses numba's option `_nrt`, which has no public name. If numba drops it, compiling fails, and nothing is wrong silently.

## What changes plans

The gains are shares of what is left. The delay is the mean change in planned delivery for the same request on the same ledger.

| | gain | cost |
|---|--:|---|
| End a trial once the estimated cost of its remaining branches would make it lose. Three trials in four run to their end | 8% | no mean delivery of any kind of request changed on the public map |
| Try no aggregator for a sooner plan whose estimate is no sooner | 1 to 2% | with the first, 1.4 s a plan on map 7, before it allowed for the estimate's error |
| End the trials after 7 without a gain, and the rounds after 10 | 11% | 4 s a plan |
| Stop at a first plan within 1.35 times the typical latency, worked out from the recorded trials | 6% | 12 s a job, and more score for each second saved than the rules above |
| Stop a search for a sooner plan once it is behind, worked out likewise | 4% | 3 searches lost their gain, 17 minutes each |

I had expected most from stopping at a plan that is quick enough. But quick jobs already get little search, and first plans are only two fifths of the cost.

With the first two rules, one simulated p95 went from 63.0 to 61.5 minutes on the public map, and another from 70.6 to 72.9 on map 7, with one refusal more. Ground control changed between
those runs, and 520 jobs cannot resolve a minute. So it is not shown that p95 holds. The first two changed one of 46 seeds of the swarm.

The first three rules have since been played on whole simulated days, one run each, without them (`657966a5`) and with them. The last two were not built.

| day | p95, min | refused | planning p99, ms | the simulation's CPU, s |
|---|--:|--:|--:|--:|
| reference | 63.2; 63.1 | 12; 14 | 192; 164 | 2,444; 2,264 |
| map 31 | 82.6; 79.8 | 121; 122 | 312; 291 | 2,508; 2,378 |
| map 32 | 75.3; 73.4 | 102; 103 | 266; 222 | 2,502; 2,378 |

So p95 rises on no map, at the cost of four more refusals in 27,000 jobs, and one more late job on map 31. `overfly check` held on all three days with the rules.

The limit of seven trials was then taken out again, since with it an urgent job no longer passed a queue of large ones in `tests/planning/test_sharing.py`. The rest is in.
Without that limit, the reference day has a p95 of 63.6 minutes, with 11 refused and 0 late, and map 31 has 79.4, with 127 refused and 2 late. Planning's p99 is 154 and 300 ms. Map 32 has 73.4, with 101 refused and none late. The check held on all three.

## What lost, or was not built

- A route search that first tries a near bound gave the same routes and no gain, with either of two bounds.
- A* by the hops to the goal was not built. Routes to an aggregator mostly wait for contacts, and a hop costs a twentieth of a route's key.
- The trial loop as one kernel was not built. Turns, batteries and delivery over lines all steer it from Python, so it means porting those too, into a kernel that would be the slowest to compile.
  I estimate 13% of the old cost more.
