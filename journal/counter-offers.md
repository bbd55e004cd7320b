# Counter-offers

On a day in daylight only 31 of 219 refusals named a deadline that would fit. Most of the rest came from the cameras' queue, which turns a large job away
before any search, and so had no late plan to go by. All figures are single runs on paper. An offer counts as admitted if the same job, with that deadline, gets a plan from the same ledger.

## The options

These are the 93 refusals among the jobs of `daylight.jsonl.gz` that start in hours 27 to 30. Without offers a refusal took 165 ms on average, and one by the queue 27 ms. A first plan took 90.

| | offers | admitted | ms for an offer |
|---|--:|--:|--:|
| only a late plan gives one | 12 | | 0 |
| a sketch of a plan for each refusal, and the queue asked on the terms of the longest deadline | 93 | 35 | 102 |
| the same, with the queue asked on the terms of each deadline (stopped after four) | 4 of 4 | 4 | 155 |
| **no sketch where the queue has turned the job away** | 93 | 93 | 51 |

I had guessed that a deadline fits if the plan does. It does not: the queue keeps the last 70 minutes before a deadline for small jobs, and the last overflights before dusk for repairs,
and it treats a job of eight hours or more as patient. So the queue itself is asked, by bisection, in steps of ten minutes.
Whole searches at ever longer deadlines, as in the prototype, were not built. Each would cost a plan or more.
That proved [wrong on a busy fleet](bugs/an-offer-had-no-plan.md), so the estimate is now planned before it is offered.

A deadline 15% shorter than the offer fitted once in the 93. Admission is not quite monotonic in the deadline, so an offer is not proved to be the very earliest.

On map 7, made a day in daylight, 151 of the 152 refusals among the jobs that start in hours 31 to 33 had an offer, and all of those were admitted. An offer added 66 ms to a refusal's 285.

In hours 12.5 to 14 of `day-double.jsonl.gz` all 30 refusals had a late plan. Their offers were all admitted, and asking the queue added 10 ms to refusals of 1,170 ms.

## What gets no offer

- A job that is refused for the crosslinks' backlog. It would be planned just as soon with any deadline, so it is told when to come back.
- A job that would need more than the planner's 30 hours, or whose window closes first.
- The parts of an order in a dry run, since the desk tries parts again by itself.

## Accepting

An offer reserves nothing, since a hold would need a record, an expiry and a quota of its own. The client submits the job again with the offered deadline, up to four times.
The deadline is part of a job's fingerprint, so a second run of the same command would find its key taken. The client then reads the admitted job's deadline, and asks with that.

## Lifting the fair share

The desk could have submitted an expedited order's parts as an operator, with no change to admission. That would also have lifted the quota, and left the jobs out of their owner's usage.
So the desk states `is_expedited` on the principal, and admission skips only the two fair shares. Only an urgent order can be expedited, and it keeps the operator's name.
