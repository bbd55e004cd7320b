# Cheaper repairs, and cheaper searches for a sooner plan

**The problem.** Repairs and searches for a sooner plan were 60% of all planning under churn. The planners' requests were recorded in simulations of 250 jobs
on the map of seed 77, with churn and `--speed 120`, and replayed. So each version answers the same requests on the same ledgers.
Routing in trial schedules was 27% of the time, and the estimates for new captures 17%. A repair searched 300 satellites around each of some 150 possible captures, over two hours ahead.

**The changes,** on a recording of 441 requests. Each figure is one replay on a busy host, where first plans took 51 to 56 ms.

| change | a repair, ms | a sooner plan, ms | plans |
|---|--:|--:|---|
| none | 198 | 131 | |
| A search for all nodes skips the contacts that can improve no route | 170 | 107 | all the same |
| The estimates end at the delivery that must be beaten | 159 | 68 | one repair 9 s sooner, and no useful gain lost |
| The last, and 64 satellites around a new capture, as for a new job | 133 | 65 | the same as the last |

A job that is late keeps the whole search, since any gain may matter to it.

**All three together,** on two other recordings of that workload. The old and the new version ran side by side.

| requests | all planning, s | a first plan, ms | a repair, ms | a sooner plan, ms | deliveries that changed, s |
|--:|---|---|---|---|---|
| 494 | 54.3 to 42.2 | 57 to 55 | 219 to 166 | 111 to 56 | −49, 20 |
| 480 | 42.5 to 34.5 | 50 to 53 | 169 to 124 | 81 to 39 | −3, −3 |

That is 169 and 138 ms a job, and nearly two requests a job. The targets of 110 ms and 1.35 are missed. No other map was tried.

**What lost.**

| idea | result |
|---|---|
| No schedule at all if the estimates promise too little | 65 ms against 68, and an estimate can be too late |
| Half of the rounds while a schedule is not yet of use | 58 ms against 65, too little for the gains that it might lose |

**What is left** is mostly the number of requests. When many jobs are repaired at once, some are planned up to seven times in a row with the same progress.
Searches for a sooner plan mostly come in runs of two to four, about 12 s apart. One of the five that gained was the third of such a run, so none is skipped yet.
