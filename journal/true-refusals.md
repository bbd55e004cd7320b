# True refusals

## The problem

Promise 5 says that a refusal's reason is true. On the map of seed 1401, refusals said that the cameras were fully booked
when the planner had withheld them for urgent and smaller jobs. The planner counted what stood in its way, and a withheld
overflight counted as a booked one. The same held for the share of each store that routine jobs leave, for the price of
processor time, and for the margin before the deadline.

## Options

1. **Count withheld overflights apart.** It costs nothing, but it mends one reserve of four, and a count does not show that
   the job would have fitted without the reserve. It was not built.
2. **Plan the refused job again with nothing withheld.** An urgent job is exactly that, so the planner asks itself what the
   job would get as an urgent one. If that meets the deadline, the reason says that the capacity is kept for others. If the
   best plan meets the deadline and lacks only its margin, the reason says that. This was chosen.

Seed 1401 on paper, 9,000 jobs (`overfly generate workload --seed 1401`), one run each on a busy machine:

| | `1170729` | `4220c66` |
|---|---|---|
| refused | 141 | 141 |
| "the cameras are fully booked" | 133 | 0 |
| "the processors have too little time left" | 8 | 0 |
| "capacity that is kept for urgent jobs, smaller jobs and repairs" | | 131 |
| "not with the margin that is kept for repairs" | | 10 |
| latency p50 / p95, min | 37.8 / 77.1 | 37.8 / 77.1 |
| planning p50 / p99, ms | 10.8 / 155 | 12.7 / 230 |

A refusal now costs two searches. That shows in the p99 of planning where more than 1% of jobs are refused, as here.

## A wrong guess

The report had found 49 untrue refusals, and we expected the rest to be true. None was: every refused job on this map could
have met its deadline as an urgent one. Whether they should be refused at all is a question for admission control.
