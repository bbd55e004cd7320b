# Overload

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

## Not cured: whole days still jam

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
