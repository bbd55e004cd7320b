# The tail of a day in daylight

**The problem.** With shared tiles, the day in daylight should have a p95 of 180 minutes. Release 0.4.0 had 192.6, and `295d0056` has 187.9.

**The target is missed, and the pool is unchanged.** The best rule that was found reaches 184.9 and ends four refusals in five, but its whole day failed `overfly check`. It is in the history, at `88f926f1`.

Waits are in minutes, and each figure is one run. *The day* is the 8,511 orders in daylight on `kestrel-real.toml`, simulated to its end with 5% churn and `--pool`. A p95 of 180 allows 425 orders that are slower or undelivered.

## Where the slowest 5% spend their time

These are means along the critical path. That of a shared order goes through its last cell. *Dawn* is for orders that start over half an hour after they are placed.
At `295d0056`, 55 of the 426 were refused and one failed. With the rule, 11 were refused.

| | own captures, at dawn | own captures, by day | shared | with the rule: at dawn | by day | shared |
|---|--:|--:|--:|--:|--:|--:|
| orders | 217 | 102 | 51 | 241 | 21 | 153 |
| the cell's hold | | | 10 | | | 13 |
| commands | 1 | 2 | 2 | 1 | 2 | 1 |
| waiting for a camera | 85 | 117 | 51 | 78 | 110 | 88 |
| until a later plan: a repair, or a call forward | 86 | 79 | 102 | 75 | 73 | 35 |
| waiting for a processor | 21 | 7 | 11 | 25 | 11 | 20 |
| steps | 6 | 3 | 4 | 7 | 4 | 4 |
| gathering | 18 | 9 | 0 | 20 | 11 | 0 |
| downlink and lines | 7 | 1 | 20 | 13 | 1 | 28 |
| from the last cell to the product | | | 23 | | | 39 |
| **in all** | **225** | **219** | **222** | **220** | **211** | **227** |
| by the first plan | 186 | 202 | 139 | 175 | 186 | 164 |
| orders over 30 minutes later than that | 88 | 18 | 45 | 111 | 6 | 106 |

So at `295d0056`, the waits for a camera and for a later plan are four fifths of the time. Much of the second is probably the cameras' queue too, since a job that is called forward has waited there.

## The rule

The pool did nothing for a queue that stands all day. At one place 191 orders came in a morning, 77 of them took over three hours or were refused, and two shared.
A new cell must stand for five tiles, and by day it is held for only half an hour.

The pool already makes a dry run of an order's own captures. By the rule, an order is *slow* if that says over 90 minutes, or a refusal.
A slow order needs 5 repeats in place of 20. Each new cell must stand for one tile if the order starts within the hold, and for 2.5 if it starts later.

| the day | p50, p95, p99 | over 180 | refused | late | failed | shared orders, cells | TB on the lines | `overfly check` |
|---|---|--:|--:|--:|--:|---|--:|---|
| `295d0056` | 57.2, **187.9**, 272.2 | 506 | 55 | 0 | 1 | 631, 1,061 | 42.3 | holds |
| with the rule | 58.4, **184.9**, 252.6 | 477 | 11 | 0 | 0 | 995, 2,954 | 46.5 | **3 violations** |

| over 180, by the hour of the start | 0 to 12 | 12 to 18 | 18 to 27 | 27 to 33 |
|---|--:|--:|--:|--:|
| `295d0056` | 78 | 158 | 44 | 226 |
| with the rule | 15 | 81 | 40 | **341** |

The other map is `overfly generate workload --daylight --deadline 6h --seed 5150`, cut to the 4,574 orders that start in its first 17 hours. It had no part in choosing the rule.
It is so crowded that its p95 is a refusal either way.

| the other map | p50 | over 180 | refused | late | failed | `overfly check` |
|---|--:|--:|--:|--:|--:|---|
| `295d0056` | 82.8 | 940 | 468 | 11 | 0 | holds |
| with the rule | 90.0 | 819 | 369 | 1, which was late before too | 0 | holds |

## The violations

Three orders are named in `input_set_back` "though no fault had touched" them. Their cell's satellite rebooted five seconds after it had passed on the last piece.
The leader planned the cell again and named that satellite in the revision, but logged no failure for the cell. The readers were told of a setback all the same, and the check accepts that only if the source has an event of its own.
The pieces reached a site on time, yet the cell was delivered 63 minutes later, from those same pieces. That wait was not traced.

The rule changes none of that code, so the bug is probably there without it. It is open, and has no small test yet.

## What else was tried

*On paper* is the real pool and planner without nodes or faults. The whole day has a p95 of 161 so, with 266 orders over 180.
The slices are a morning in Africa (696 orders), a dawn and day in America (830), and the second dawn in Africa (977). Each entry has the orders over 180, and of those the refused.

| on paper | morning | America | second dawn |
|---|---|---|---|
| `295d0056` | 56; 19 | 76; 10 | 28; 0 |
| no stepping back | | | 37; 0 |
| 2.5 tiles for a cell, for all | | | 31; 0 |
| 10 repeats and 1.2 tiles, for all | 6; 2 | 39; 1 | |
| 10 repeats and 1.5 tiles, if slow | 6; 2 | 43; 2 | 33; 0 |
| the same, and cells held for up to 90 minutes | 4; 1 | | |
| **the rule** | 4; 0 | 31; 1 | 30; 0 |
| the rule, but five tiles for a later start | | 50; 1 | 29; 0 |
| the rule with 3 tiles for a later start, slow from 60 minutes, and a crowd of two hours | 10; 0 | 22; 0 | 30; 0 |

**The wrong guess** was that a slice's dawn stands for the day's. On paper the rule cost the second dawn two orders. In the whole day it cost 115, and 42 more were over 180 by their first plans.
A slice has the sites' lines and processors to itself, while in the day all the dawns of Africa and Asia share them.

## What stands in the way

- **The second dawn needs less sharing than the first.** With the rule, shared orders among the slowest wait 67 minutes for lines and merging, in place of 43. The better of the two runs in each span would have 362 orders over 180.
  That is a sum and no result. A rule that also asks how full the lines are might come near it.
  Five tiles for later starts lost 19 orders in America on paper. A simulation with the rule for early starts alone was stopped at hour 11, when 38 orders of the first 12 hours were over 180 or planned so.
- **A lost cell goes to the end of the cameras' queue, with all its orders.** At one dawn, two cells held up 26 orders by about 100 minutes. A cell moves no other job, however many orders read it.
  Of the 51 slowest shared orders, 45 were set back by over half an hour.
- **One order in eight cannot share,** since it has two mosaics. Those are 73 of the 370 slowest that were delivered.

The planners' profile in the main job showed no clear waste. Its largest entry, 46% under `_numba_unpickle`, seems to be only where the sampler sees a kernel's time, as the kernel returns.
