# Bargains: who makes way for an urgent job

**The problem.** The reference day on real processes had a p95 of 64.2 min. Taking each kind of new plan's delay out of its record gave these ceilings:

| without the delay from | plans | p95, min |
|---|--:|--:|
| the first repair for each fault | 2,078 | 59.0 |
| making way for an urgent job | 239 | 62.9 |
| a further repair for the same fault | 98 | 63.8 |
| a relay that was expected back in vain | 13 | 64.2 |

A fault was repaired after about 2.5 min at the median, and deliveries kept to their last plans within seconds. Repairs have been worked on [often](the-tail-under-churn.md).
But a job that made way lost 11 min on average, and was chosen only by how much it was in the way.

## Choosing

On paper, for 134 exchanges in hours 8 to 16 of the reference day and of map 22, up to ten choices among the five jobs most in the way were planned.
A job counts by its chance of ending beyond 62 min once faults have struck, or beyond 50 if it is urgent.

| rule | urgent jobs saved | routine jobs made slow | minutes that they lose |
|---|--:|--:|--:|
| the three most in the way, as before | 31 | 78 | 3,893 |
| the one most in the way | 16 | 23 | 1,189 |
| the three, only for an urgent job over 48 min | 24 | 30 | 1,678 |
| the best choice by the planner's own cost of latency | 29 | 35 | 2,038 |
| the best by a cost like that of `planning/bargains.py` | 29 | 19 | 1,602 |

Choosing takes about a second, which is two mission minutes. So the choice is a question of its own, and only the chosen jobs are planned again for the commit.
A slow job that makes way may now also be planned afresh, which by itself gave 0.3 min on paper, within the noise.

## Simulated with churn, at `--speed 120`

Each is one run. The earlier version was charged one plan for an exchange, a fifth of the real cost, which flatters its urgent jobs. No job was late or failed.

| | p95; p99 | urgent p95 | refused |
|---|---|--:|--:|
| the reference day, before | 64.7; 88.8 | 53.6 | 11 |
| always choosing | 63.3; 86.4 | 57.4 | 11 |
| four busy hours of map 4107, before | 73.1 | 64.2 | 20 |
| always choosing | 72.3 | 66.5 | 22 |
| the jobs of the reference day's first 17 hours, before | 65.0; 90.1 | 53.8 | 7 |
| always choosing | 63.6; 85.6 | 57.4 | 7 |
| **kept:** a very slow urgent job moves others at once | 63.3; 89.1 | 53.7 | 7 |

The last row has other changes of that day too. It had 28 urgent jobs over 50 min, against 21 before, so they may have paid a little. An exchange was committed
2.4 min after the submission at the median, and one in ten after 6 min or more. That delay is the next thing to cut. Both aims, of 62 and 50, are missed.
On paper, always choosing took the planning of eight hours from 227 s of CPU to 305.

## What lost

These are hours 8 to 16 on paper, with a model of repairs added. Under half a minute is noise.

| idea | p95, min | remark |
|---|--:|---|
| only jobs of under 45 min make way | −1.2 | urgent jobs +7.5 |
| bargains for routine jobs of 1.5 to 2 times the typical latency | −1.7 | p99 +6.5, and twice the planning. It depends on where the 95th percentile lies, so it would be tuned to one map |
| slow routine jobs move quick ones, without a choice | +1.7 | against no moves at all |
| a cost of latency that doubles sooner, up to 30 | −0.4, −0.6 | two maps; 8% more hops |
| the same up to 8; the present one up to 40 | +1.0; +0.6 | |
| processor time at half the price; at twice | +0.5, +1.0; +1.0 | |
| up to twice the search; 16 trials and 10 rounds | −0.5; −0.1, 0.0 | 28 to 44% more planning |
| twice as many places to offload to | +0.3 | |

To rank aggregators by the queue on their crosslinks gave no better plans on 70 slow jobs. That and the second row are in the commit
"Try bargains for slow routine jobs, and a queue at the aggregator".

**A wrong guess.** Planning the slowest jobs again with 30 trials seemed to gain them 1.4 min. They had been picked for being slow under the old setting,
which any other then seems to beat. On a wider sample the gain was 0.1.
