# Quotas and fair shares

Admission was first come, first served. On real processes with `examples/small.toml`, one analyst sent 400 generated jobs
and had 208 admitted. Another analyst then had 2 of 20 admitted. With the limits below it is 49 and 20 of 20
(`tests/cluster/test_quotas.py`, one run each).

An admitted job may not be made late, so nothing can be taken back from a greedy analyst. Room has to be kept before
anyone asks for it.

## The options

In simulation on `small.toml`, a greedy analyst sends a flood, 40 at a time, and then a modest one sends 20 jobs. Each
cell has the jobs admitted for the greedy analyst, those for the modest one, and the median wait that the modest one's
plans promise, in minutes. One run each.

| limit | 600 generated jobs | the same, due in 12 h | 600 of 2 tiles, anywhere | 400 of 2 tiles, at one place | 200 of 8 tiny tiles, at one place |
|---|---|---|---|---|---|
| no flood | -, 20, 41 | -, 20, 41 | -, 20, 18 | -, 20, 25 | -, 20, 25 |
| none | 244, **1**, 116 | 297, **1**, 96 | 570, **1**, 109 | 340, **0** | 170, **0** |
| the default quota alone | 54, 20, 64 | 54, 20, 64 | 100, 20, 34 | 100, 20, 120 | 103, **0** |
| as much as is free | 176, **3**, 80 | 166, **12**, 103 | 600, 20, 104 | 113, 20, 135 | 28, 20, 105 |
| half of what is free | 114, **19**, 102 | 112, **19**, 94 | 487, 20, 78 | 78, 20, 108 | 19, 20, 73 |
| a quarter of what is free | 66, 20, 76 | 66, 20, 76 | 278, 20, 54 | 49, 20, 83 | 11, 20, 46 |
| an eighth of what is free | 39, 20, 66 | 39, 20, 66 | 147, 20, 40 | 28, 20, 62 | 7, 20, 44 |
| **the default quota and a quarter** | 54, 20, 64 | 54, 20, 64 | 100, 20, 34 | 49, 20, 83 | 11, 20, 46 |

A quota alone is not enough. It knows nothing of place: 100 jobs of tiny tiles are within it, and take every look at
their target. So camera time is shared over the job's own targets, and not over the fleet. A quarter is the largest
fraction tried with which the modest analyst always had all 20 admitted.

The price is that an analyst who is alone is refused while most of the fleet is free. Only work that is still ahead
counts, so they can go on submitting as their jobs are done. A batch that should have the whole fleet needs an
operator's token.

## What counts as a job's data

The quota first counted only captures. But an output may feed several steps, so mosaics of mosaics grow without limit: a
quota of 1 GB booked 55 products of 19.7 GB. A job now counts as the most data that it has at any one stage, which for an
ordinary job is still its captures. Counting only the product, or only the largest output, would miss a job that fans out
into many outputs and then shrinks them. Counting the sum of all outputs would about double what every ordinary job counts
as, and so halve the quotas that operators have already given.

## Considered, and not built

- **Equal shares among the analysts who are active.** The first analyst is alone when the flood comes, and would get it all.
- **A share of each job's own deadline.** Plans take the earliest slots, so a share of twelve hours would be all of
  the first two or three. Shares are measured over three hours whatever the deadline.
- **Requests per second.** A patient client fills the fleet just the same.
- **Counters in the records.** They would be a second account of the live jobs, which a leader has in memory anyway.

## The planners

Each analyst has a queue in front of the planners' own, from which two jobs go on at a time. The planners' queue and its
priorities are as they were, and an operator's request passes through no new wait.
