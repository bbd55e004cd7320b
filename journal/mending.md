# Mending a lost plan, and searches that cannot gain

**The problem.** A plan that lost a conflict, or came too late, was made afresh. Most searches for a sooner plan gain nothing.
Trial schedules are 68% of a first plan, the options 8%, the estimates 6% and the ranking 6%. Routing within the trials is 37%, in about 250 calls of 120 µs.

**The design.** The next try carries the lost plan's aggregator and its time of delivery. That aggregator is tried first, and the search ends once a schedule is within
45 s of the lost one. Otherwise it goes on as usual, so a mend that fails wastes little. Keeping the whole search in its worker would be quicker, but the answer would then
depend on which worker is asked, and the old search knows neither the later start nor a node that has failed since.

A search for a sooner plan ends with its first schedule if no estimate promises enough. A schedule that is over four minutes short of that is not improved.

**Measured** in a simulation of 250 jobs on the map of seed 77, with churn. Each request was planned both ways on the same ledger, the new way first.
Requests that took the new way over 1.5 s are left out.

| request | count | before, ms | after, ms | mean delay, s | over a minute later |
|---|--:|--:|--:|--:|--:|
| a first plan that was lost | 53 | 126 | 73 | 12 | 5 |
| a repair that was lost | 27 | 375 | 320 | −4 | 0 |
| a sooner plan | 48 | 199 | 158 | 0 | 0 |
| a repair's first try | 62 | 207 | 204 | −11 | 0 |

On paper, 84 staged conflicts of the reference day took 92 ms afresh and 60 mended, and delivered 3 s later.

**Whole runs.** A first pair spoke against mending: 56 s of planning and a p95 of 56.6 min with it, and 52 s and 54.0 without.
That did not recur on a later version with `--speed 120`, which charges for ground control's work. The six runs shared a busy host at one time, and none had a late, refused or failed job.

| seeds 1, 2, 3 | p95, min | requests | planning, s |
|---|---|---|---|
| with mending | 51.8, 51.9, 52.7 | 441, 471, 480 | 51, 59, 58 |
| without | 54.4, 53.1, 53.5 | 476, 494, 493 | 65, 68, 71 |

So mending stays. The seeds share one workload and one list of faults, so this is too little to claim that it shortens waits.

**What lost.**

| idea | result |
|---|---|
| No counting of references in the route search (commit "Search for routes without counting references") | 9.6 s of routing against 9.9, for a private option of numba |
| Reusing a transfer's routes from one trial to the next | 73 and 70 ms a plan on two maps, against 69 and 71 |
| Trying only aggregators whose estimate is within 80 s of the best schedule, in place of 400 | 7 to 10% less time, with the mean wait 0.5 min longer on one map and 0.3 shorter on the other |

**A wrong guess** was that first plans are most of the cost. In that simulation, repairs and searches for a sooner plan took 60% of all planning, and first plans 30%.
A repair costs three times as much as a first plan, which led to [cheaper repairs](cheaper-repairs.md).
