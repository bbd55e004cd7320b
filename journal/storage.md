# Storage, and crowded cameras

**The problem.** On other maps of demand p95 was 85 to 113 min, against 74 on the reference day, and at twice the load
unlimited storage took 17 min off the tail. Storage was the suspect for both. It was guilty only of the second.

## Result

Whole days, simulated, with 5% churn, one run each. *Before* is `69b3f31`, so *after* also has `28c93a3`, which stopped repairs
booking a copy twice. Seeds 61 and 62 were not used in tuning. No job failed.

| map | p50 / p95, min: before | after | urgent p95 | refused | late |
|---|---|---|---|---|---|
| reference | 39.0 / 74.8 | 38.7 / **73.9** | 72.2, 67.3 | 10, 10 | 2, 0 |
| seed 1302 | 41.1 / 87.5 | 40.2 / **79.5** | 82.2, 76.5 | 101, 98 | 5, 0 |
| seed 1303 | 40.5 / 109.7 | 39.8 / **88.9** | 91.0, 82.2 | 143, 146 | 18, 1 |
| seed 61 | 39.9 / 93.6 | 39.3 / **84.1** | 87.4, 76.3 | 75, 85 | 11, 5 |
| seed 62 | 46.6 / 101.2 | 44.1 / **89.9** | 97.2, 85.0 | 95, 95 | 13, 4 |

Planning took 11 / 128 ms at p50 / p99 before, and 11 / 130 after. At twice the load (seed 22, hours 11 to 16, churn, both with
`28c93a3`), p50 fell from 83.3 to 72.4 min, refusals from 285 to 243 of 5,146, those for storage from 178 to 2, and late jobs from 108 to 33.

## What binds

On paper, hours 10 to 16, p95 in minutes and jobs refused:

| | reference | seed 1303 | `day-double` |
|---|---|---|---|
| as it was | 61.9, 0 | 95.2, 48 | 104.8, 168 |
| ten times the storage | 61.9, 0 | 102.4, 50 | 91.4, 140 |
| a spare share and a headroom of 0.03 each, and not 0.1 | 62.0, 0 | 98.0, 47 | 94.9, 145 |

On a generated map the hottest place has 8% of the jobs, and at the peak it is asked for up to twice the captures that its looks
can hold. Those looks were full. So some jobs must be refused, and the question is who waits. It was nearly everyone there: on seed
21 at the peak, jobs of one or two tiles waited 110 min at the median. The express lane left large jobs 40% of the overflights
however much the smaller ones needed.

## Kept: a lane as wide as the smaller jobs need

A job now leaves the share of overflights that smaller jobs have booked of the coming hour, on top of a fixed 10 to 30%. The
ledger tallies camera time by the size of the plan that has it. On seed 21 those small jobs now wait 55 to 58 min.

Rules were first searched on a model of one place's cameras alone, over 40 maps, with the rest of the day and the churn as a fitted
tail. It gave a mean p95 of 106 min and 81 refusals a day for the old lane, and 125 and 74 for none. Every kind of rule that was
tried lay near one curve: 85 min for 83 refusals, 82 for 86, 80 for 90. That includes one that reads only how full the cameras are,
and one that knows all recent orders, refused or not. The first needs no tally, but would refuse a burst of large jobs for the sake
of small ones that never come. Tuned for fewest refusals, a rule had 72, at 114 min.

Then the planner itself, on paper, with the jobs near the hottest place of nine maps. Means for a day; p95 is the whole day's, by the same fitted tail.

| | p95 | refused | over 85 min |
|---|---|---|---|
| the old lane | 90.0 | 67 | 255 |
| **kept** | 82.0 | 67 | 152 |
| twice the smaller jobs' share, and 10% fixed | 80.2 | 76 | 118 |
| 1.2 times their share for each look of the job's size, and 10% fixed | 81.0 | 72 | 132 |
| 0.7 times their share, and up to 40% fixed | 83.1 | 65 | 170 |
| 1.5 times, up to 20% fixed, and at most 85% in all | 81.7 | 69 | 149 |
| an overflight opens to the smallest jobs 57 min ahead, not 73 | 82.1 | 69 | 162 |
| each look begins with the tile that comes into view first | 81.8 | 66 | 151 |
| no guard at the end of a look (not safe: `guards.md`) | 81.7 | 62 | 148 |

The last two show that the looks are packed about as well as they can be. The lane is halved far ahead, so that a refusal can quote
a deadline. On five maps, halving from 3 h on gave 83.0 min, but only two refusals in five had a quote. From 2 h 20 on it gave 83.0, and
96% had one. From 2 h on it gave 87.2. It is 2 h 30.

## Booked against held

GB in a store, simulated, about hours 13.5 to 14.5, in the twentieth of stores that had most booked.

| | booked / held, before | after |
|---|---|---|
| reference, no faults | 68 / 44 | 59 / 43 |
| reference, churn | 74 / 46 | 64 / 46 |
| twice the load, no faults | 92 / 56 | 77 / 57 |
| twice the load, churn | 94 / 58 | 87 / 59 |

A tile that waited for the processor held 3,000 MB and had 5,700 booked, for it and both its outputs. The other large gap is at the
joiner, whose room is booked from the first capture. Before `28c93a3`, each repair added to a job's bookings: at the end of a day, the
fullest stores had 48 GB booked for repaired jobs and held 12 of theirs.

## Kept: each output is booked from when its step begins

`day-double` on paper, hours 11 to 15, with the new lane:

| | p50 / p95 |
|---|---|
| all at once | 58.1 / 95.3 |
| **kept**: each output from its step | 53.8 / 84.6 |
| and the joiner's room only from when each tile is made | 53.5 / 84.7 |
| and a headroom of 0.03 | 53.2 / 83.0 |
| or copies booked 10 min past the delivery, not 20 | 53.1 / 83.7 |
| ten times the storage | 53.1 / 83.8 |

The first step leaves nothing to gain, so the shares that plans leave free stay as they were. Dropping a raw tile once it is masked
was not tried: it is still *needed* until a later output is saved.

## Lost: tight bookings in tight stores

They are in `89c58ef`, and were taken back in `36a9150`. On `small.toml` with stores of 32 GB and no faults they looked best of all: of
800 jobs, 211 were refused before, 173 with outputs booked from their steps, and 120 with the joiner's room late as well. Then the same
fleet was simulated with churn, on six maps of 400 jobs. The check passed in every run.

| | refused | late | failed | steps that found the store full |
|---|---|---|---|---|
| before | 681 | 34 | 0 | 12 |
| outputs from their steps | 634 | 35 | 5 | 145 |
| and headroom also for jobs that need half a store | 630 | 19 | 1 | 60 |
| and a headroom of 0.2 | 705 | 7 | 0 | 5 |
| outputs from their steps, and the joiner's room late | 541 | 206 | 98 | 1,002 |
| the same, with that headroom of 0.2 | 643 | 92 | 8 | 144 |
| **kept**: from their steps only if the strand fits the store's spare share | 683 | 38 | 0 | 8 |

The slack was not waste. In the run that was traced, data of jobs that had been set back stayed in stores into which new jobs were then
planned. Their steps found the store full, and they stayed too. Most likely a job whose repair finds no room outlasts its bookings. More headroom
helps, but the first such change alone took refusals with stores of 12 GB from 53 to 84 of 600. So such fleets are planned as before. With stores
of 64 GB, where most strands fit the spare share, refusals fell from 851 to 769 of 4,200; 73 jobs were late against 61, and none failed.

## What to try next

Let a job that cannot be repaired go on booking what it holds. Tight bookings might then be safe in tight stores, where on paper they
refuse two fifths fewer jobs.
