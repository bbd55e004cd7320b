# Overload

Under load and churn together the fleet used to jam, and stay jammed. The cause was the crosslinks, and
[the cure](#the-cause-was-the-crosslinks) is a price and an admission test that follow their backlog. The first sections are the two
rounds that did not find it.

**The problem.** Two simulated days collapsed, and were stopped unfinished.

| day | reached | delivered | refused | failed | never answered |
|---|---|---|---|---|---|
| 24,000 jobs, 5% churn | 20:08 | 13,021 | 2,350 | 70 | 3,695 |
| reference, 20% churn | 17:58 | 3,460 | 5 | 603 | 1,243 |

Once plans queued for longer than a site waits for the leader, every client got 503 and asked again. Each try was planned
anew, up to 16 times, so the queue never drained and no refusal was heard.

## The wrong guess

We took that for the cause. But with planners eight times as fast there was no queue at all, and repairs still began to be
refused for want of storage. The ledger had the median store 88% full and a tenth of them over 171%. Stores were really
about a quarter full.

A repair took over every row of storage that had an end, as bytes that could not be helped. Then it booked each copy that it
believed in as well. So a raw tile was booked once more with each repair, and from now even if it was yet to be taken. If its
result had lost a holder, it was booked to the job's end, though the repair was about to save that result. Stores that looked
full closed routes and joiners, jobs took longer, and so met more faults and had more repairs.

Now a repair keeps only the rows of relays whose shipments stand, and of captures that it cannot call off. It books each copy
once, from when it is begun, and frees a strand's working outputs when its own shipments will have saved the result.

Hours 9 on of the reference day at 20% churn, at 13:00. One simulation each.

| | live jobs | stores booked, p50 / p90 | repairs refused in the last half hour | longest wait for an answer | 503s |
|---|---|---|---|---|---|
| before | 853 | 93% / 138% | 355 | 2,530 s | 345 |
| after, with the changes below | 651 | 33% / 66% | 0 | 207 s | 0 |

Played to the end, five hours of arrivals had 5 jobs of 2,420 refused and none failed. With 24,000 jobs a day and 5% churn, it
was 1,034 of 6,423, and none failed. At 5% churn and the reference load, one slice showed no change in the wait.

### What the surplus had been hiding

Two things that a satellite really holds were never booked: copies of an attempt that an earlier repair gave up, and the data of a
job for which no repair can be found, once its old plan has run out. With the surplus gone, other steps found no room. A step
that was dropped for that was placed on the same satellite again, until its job was given up.

The swarm's tight fleet, 150 runs of 90 jobs with two to six satellite faults each:

| | steps dropped as `store_full` | late | failed | late with no faulty node to name |
|---|---|---|---|---|
| with the surplus | 43 | 90 | 0 | 0 |
| without | 130 | 59 | 5 | 1 |
| and repairs book the given-up attempts that are reported | 81 | 58 | 1 | 1 |
| **and a job that waits books room for the wait** (`planning/standstill.py`) | 52 | 59 | 1 | 0 |

In 80 fresh runs three jobs still failed in that way, within minutes. So a dropped step no longer counts against the job's budget
of repairs. Played again, those three runs had no failure, and two more late jobs.

## The queue

It is mended too, since a slow host can still have one.

- **A try that comes while another is queued shares its answer** (`ground/control/submissions.py`).
- **A job starts at the first try that the leader saw**, if the answer to that was slow or unsure. Before, a slow refusal was
  counted as trouble at the leader, so a run without faults could log jobs as late that were not.
- **Repairs pass new jobs by 5 s of wall time**, not 1. The jobs that they serve have been promised.
- **New jobs are refused at once** while anything has waited for 15 min, and for 10 s of wall time; urgent ones at twice that.
  Wall time counts at the clock's top speed. At its present one, a burst of 600 large jobs on two cores at speed 360 had the
  next 52 jobs refused within 170 s, just as the clock was being slowed for it.

| option | why not |
|---|---|
| refuse whatever is not planned before the site stops waiting | a burst that the fleet could take would be refused for a slow host, and that may cost only time |
| answer 503 when swamped | the client keeps asking, and its deadline runs from the first try |
| keep each refusal and repeat it | it goes stale, and the client of a slow try is listening five sixths of the time anyway |

These three were reasoned, not measured.

The simulator was also harsher than a real run, which slows its clock while plans queue. Its planners took a fixed 4.2 s each, so
four of them could never make more than 3,430 plans an hour. They now get faster, in mission time, once the backlog passes the same limit.

## Not cured: whole days still jammed

The slices above began with an empty fleet at 09:00 and ended their arrivals at 14:00. We took them for a cure, and they were not.
At `34b49e4`, which also has `storage.md` and the bookings for leftovers and for waiting jobs, the two whole days were played again.
Both were stopped unfinished, and **not checked**.

| day | reached | delivered | refused | failed | deliveries an hour |
|---|---|---|---|---|---|
| 24,000 jobs, 5% churn | 20:50 | 14,505 | 5,431 | 68 | fell to about 420, then back to 850 |
| reference, 20% churn | 16:34 | 4,610 | 845 | 24 | from 12:00: 424, 425, 315, 151, then about 85 |

Clients now get answers: as far as the histories were read, one 503 in all, and a refusal within 320 mission seconds.
But most refusals are for storage, and at 20%
churn the fleet hardly drained even with no arrivals after 15:00. The cause was not traced. Our guess is that jobs which wait for a
repair hold and book the room that the others' repairs need. The next thing to try is to admit less as repairs begin to be refused.

## The cause was the crosslinks

That guess was wrong too: full stores were the last stage. At `8c9164f` even twice the reference day under 5% churn jammed, with 15,187
of 18,000 delivered, 2,730 refused, 83 failed and 1,050 late. Churn cuts what the crosslinks carry from 31 to 19 TB an hour, and plans went
on spending link time to save a few minutes. They got longer and used more relays, so they broke sooner. Repairs sent the data again,
and the surplus copies filled the stores. No rule about repairs or copies alone stopped that. Two rules about links do.

- **The backlog** is the crosslink time that is reserved in the next three hours, for each terminal that works
  (`planning/problem/backlog.py`). It needs no estimate of capacity, and every planner's replica of the ledger has it.
- **The price** of a link second rises as the backlog goes from 360 to 900 s, and slow jobs and repairs lose their discount.
- **Admission.** Above 600 s, a routine first plan may take at most 1000 (1680 − B) / (B − 600) link seconds. So the jobs that would
  load the links most are refused first. Urgent jobs have 600 s more. The refusal says when the backlog will have fallen enough.

A prototype on `8c9164f` had these rules, with the price from 300 s. Whole days, simulated; no job failed in any.

| | before | the prototype |
|---|---|---|
| 18,000 jobs, 5% churn, three seeds | jams | p95 129 to 135 min; at most 517 refused and 38 late |
| 9,000 jobs, 20% churn, three seeds | jams | 8,827 to 8,954 delivered; 85 to 279 late |
| 27,000 jobs, 5% churn, two maps | jams | 22,710 and 23,118 delivered; at most 175 late |
| 9,000 jobs, 5% churn, four seeds: p95 | 69.0 | 69.4 |
| 18,000 jobs, no faults: p95 | 82.3 | 89.9 |

Admission is what prevents the jam, and the price saves 40% of the refusals. These did no better there: a price for each satellite, a toll on
hops, a cap on hops, link time that is kept for repairs, and keeping the aggregator.

The last row is a cost for nothing, since a fleet without faults has no rework to keep room for. So the backlog now counts for 0.3 while no
satellite is down, and in full from 2% down. The reference day without faults then had a p95 of 60.2 min and 8 refusals, as before.

### Tuning, on the joint search

Five hours at 25,000 jobs a day, which is the peak of the double day, with 5% churn. One run each, at `cd38cc4`, so 2 min is noise.

| change | p95, min | refused of 5,208 | re-plans | TB |
|---|---|---|---|---|
| none | 113.4 | 104 | 2,766 | 59.6 |
| admission from a backlog of 800 s | 113.4 | 104 | 2,766 | 59.6 |
| the price from 200 to 700 s | 113.9 | 103 | 2,461 | 52.4 |
| a top price of 8, and not 4.9 | 112.3 | 103 | 2,606 | 57.0 |
| a quarter of the margin for busy processors | 114.4 | 101 | 2,779 | 59.8 |
| 3% of each store kept free, and not 10% | 108.8 | 97 | 2,555 | 58.2 |

The price alone holds the backlog near 600 s at this load, and the refusals are for cameras at the busiest places. We changed nothing. The last row was
not tried beyond capacity, where that room is what repairs live on.

## A way out

Admission cannot help jobs that are already in. When half the fleet is lost, three quarters of the crosslinks go, and nearly every job needs a
repair. First come, first served then gives the links to whichever job was noticed first, though it may be hours late whatever is done.

So a repair that makes its job late must pass the same test as a new job, with 600 s more. If it fails, the job is *parked* until the
backlog will have fallen enough. Repairs that keep a job on time never wait, as in Moore and Hodgson's rule for the fewest late jobs. Of the late ones,
those that need least link time pass first. A job that would be more than four hours late after its wait fails at once. Only a broken plan leads here, so
only a job that a fault has set back.

Four hours at 27,000 jobs a day with 5% churn, and half the satellites lost for good after two. One run each, before the joint search.

| | delivered | failed | late | re-plans | admitted in the next two hours |
|---|---|---|---|---|---|
| first come, first served | 1,896 | 289 | 511 | 11,123 | 36 |
| **kept**: late jobs are parked | 2,108 | 212 | 463 | 7,701 | 171 |

At 18,000 jobs a day the same loss needed no parking: the backlog reached 3,100 s, was back near 1,000 in an hour and a half, and no job failed.

**Both runs broke promise 2.** Pieces that had lost a holder stayed alone for over three hours: 69 times in the first, and 16 in the second. A spare copy was sent
to one neighbour, on idle link time, and only a new order made its holder try again. With half the neighbours dead and the links full, most tries failed, and so did
many orders. Now the holder tries the next neighbour by itself. We took that for the cure, and it is not: a like run at `59753f9` had 49 such
pieces, and 24 before the change. Spares get only idle link time, and an overcommitted fleet has next to none. The swarm's overloaded seeds show the same in
sparse and slow fleets that lose half their satellites.

## Recovery

Seven hours at 40,000 jobs a day with 10% churn, before the joint search, with nothing refused for the backlog in the first three. The backlog reached 1,890 s, and
deliveries fell from 793 an hour to 614. An hour after the test was turned on the backlog was near 1,000 s, and the next hours delivered 990, 1,024 and 1,081. No job
failed. But the price and the headroom in storage were on all along, so that was no full jam. `policy.admission.starts_s` now turns off all three.

## What it costs to plan

With 20% churn there were as many searches for a faster plan as repairs, since any node that came back was good news to every job that had ever used it. Of 926
searches that came within a minute of the last, 41 gained anything; of 397 first ones, 72 did. Now only a node that the job has blamed counts, and a job's searches are
five minutes apart.

At the peak of the double day with churn, the planners then took about 115 s of processor time for each mission hour, which at speed 120 is 3.8 workers. The simulator's process for
all stations and the leader took 32 s, in a flat profile. Both were measured at `59753f9` on a busy machine, and not on real processes.

## Whole days

Simulated to their end at `53ff74e`, and checked, with `python -m benchmarks overload`. The days with 20% churn are the reference day. The others are the double day, resampled to their load.

| jobs | churn | seed | p50 / p95 / p99, min | urgent p95 | largest p95 | delivered | refused | failed | late | re-plans | TB | check |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 4,500 | 5% | 1 | 31.7 / 49.6 / 67.5 | 50.8 | 55.7 | 4,500 | 0 | 0 | 0 | 1,001 | 42.1 | held |
| 9,000 | 5% | 1 | 37.1 / 63.8 / 93.8 | 58.3 | 77.7 | 8,977 | 23 | 0 | 0 | 2,995 | 97.6 | held |
| 18,000 | 5% | `churn.jsonl` | 55.6 / 117.5 / inf | 81.0 | 168.7 | 17,668 | 332 | 0 | 14 | 9,528 | 197.8 | held |
| 18,000 | 5% | 1 | 56.5 / 120.6 / inf | 83.5 | 187.3 | 17,659 | 341 | 0 | 21 | 10,313 | 203.0 | held |
| 18,000 | 5% | 2 | 56.8 / 120.9 / inf | 85.9 | 179.3 | 17,662 | 338 | 0 | 17 | 9,746 | 200.1 | held |
| 27,000 | 5% | 3 | 85.4 / inf / inf | 108.6 | inf | 23,464 | 3,536 | 0 | 236 | 17,542 | 257.3 | held |
| 9,000 | 20% | 1 | 52.0 / 126.3 / 194.2 | 110.1 | 164.4 | 8,961 | 39 | 0 | 74 | 22,289 | 163.9 | held |
| 9,000 | 20% | 2 | 51.9 / 129.8 / 214.3 | 113.7 | 171.4 | 8,941 | 59 | 0 | 91 | 22,412 | 161.2 | held |
| 9,000 | 20% | 4 | 57.4 / 164.4 / inf | 147.7 | 227.7 | 8,906 | 93 | 1 | 241 | 26,647 | 161.6 | held |

In `benchmarks overload recovery`, admission control was off until 11:00, by when the hour's p95 had reached 180 to 194 min. The fleet was back to normal
three hours later, and no job failed. That is one seed, and the fleet had only begun to jam.

At `1929621`, with the double day resampled as before:

| jobs | churn | seed | p50, min | urgent p95 | delivered | refused | failed | late | re-plans | TB | check |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 27,000 | 5% | 1 | 85.9 | 115.3 | 23,413 | 3,587 | 0 | 227 | 17,319 | 263.4 | held |
| 27,000 | 5% | 2 | 86.2 | 114.5 | 23,495 | 3,505 | 0 | 186 | 16,068 | 262.3 | held |
| 27,000 | 5% | 3 | 85.5 | 118.8 | 23,402 | 3,598 | 0 | 202 | 16,608 | 259.2 | held |
| 36,000 | 5% | 1 | 102.0 | 132.6 | 27,534 | 8,466 | 0 | 421 | 21,253 | 286.2 | held |

The README's plot has these, and the days up to 18,000 jobs from the first table.

**On real processes** the double day jammed at first, for a reason that no simulation could show: see `a-slow-leader.md`. At `0e2fef5` and speed 50, of which it
reached 49.75, it had a p50 of 57.3 min and a p95 of 123.1. 339 jobs were refused, 26 were late and none failed, and the check held.

`overload halved --jobs 27000 --turn-hour 2 --hours 3` was stopped 82 minutes after the loss, with 14 jobs failed and 959 under way, and so was not checked.
Ten minutes of it then took six to simulate. We did not trace why, and real planners may be as slow after such a loss.

A lighter slice, `overload halved --turn-hour 1 --hours 2`, was played to its end at `c43132e`, and the check held. Of its 1,500 jobs, 998 were admitted and all of those
delivered, 43 of them late. In the hour after the loss 499 of 708 were refused, most for the crosslinks. 567 jobs had 2,571 new plans between them, and none had more than 15.
So did the check of `overload halved --jobs 27000 --turn-hour 1 --hours 1`, at the same commit. All 1,100 jobs that were admitted were delivered, 270 of them late, after 3,776 new plans.
No job failed in either, so the 14 failures above have still not been traced.

Three more slices of `overload halved --turn-hour 1` were simulated at `4f04d450`, to look for those failures and for three that a review had seen.

| further options | jobs | refused | delivered | late | failed | new plans | check |
|---|---|---|---|---|---|---|---|
| `--jobs 9000 --hours 2` | 750 | 15 | 735 | 7 | 0 | 1,262 | held |
| `--hours 2 --seed 2` | 1,500 | 493 | 1,007 | 101 | 0 | 3,030 | held |
| `--jobs 27000 --hours 1 --seed 2` | 1,125 | 23 | 710 | | 0 | | not run |

The last was stopped after 41 minutes on one core, 134 minutes after the loss, with 392 jobs under way. So no failure was there to trace, and the whole day has still not been played.
