# Room is free only once its satellite has said so

Most room is now [booked only as it is used](room-as-it-is-used.md).

**The problem.** A fault keeps a job's saved data in a store for longer than planned, and promise 2 forbids the satellite to
delete it. The next job had reserved that room. [Setbacks](setbacks.md) has the first answer: ground control forecast each
store, and gave up the stranded job. That took 172 s of the leader's loop in half an hour of twice the load, failed jobs that
could have finished, and still let a late command make an untouched job late.

**The rule now.** Storage that a fault could strand is reserved until the data expires. Every message of telemetry says how much
each job takes, and a reservation goes only when that says so: at a repair, or after the job's end (`ground/jobs/vacating.py`).

A lease on the satellite would have been cheaper, but it cannot keep promise 2 while ground control is out.

## What is held that long

We began with everything, in "Keep storage reserved until its satellite reports it free", and had to take three kinds back.
Each time the stores were full on paper long before they were really. `planning/problem/lifetimes.py` has the result.

| held until expiry | GB a job | twice the load with churn, seed 1: refused, against the old rule |
|---|---|---|
| everything | 35 | 249 by 12:28, against 127 by 12:52 |
| not the intermediate outputs on an aggregator, which it can evict | 21 to 24 | 640 by 17:06, against 398 |
| **kept**: nor a relay's pieces, if its spare storage could hold them | 15 | see below |

Most of those refusals were for congested crosslinks, and none for storage. We take it that routes went round the full relays.
The last row was run on the joint search, so it is compared with stores four times as large. By 12:34 it had refused 101
jobs against 102, and p95 was 79.8 min against 78.9.

On the main job even the first row cost nothing that we could measure: over four seeds p95 was 68.9 min before and after, with
11 refusals before and 12.5 after.

Jobs that wait for daylight are booked many hours ahead, 3,400 at once. All of them would have had to fit together.

| `daylight.jsonl.gz` on paper, to 22:00 | refused | median store, at its fullest |
|---|---|---|
| everything until expiry | stopped at 10:00 | 86% by then |
| bookings over two hours ahead end two hours after the delivery | 159 | 90% |
| **kept**: one hour after it | 68 | 76% |

Before any of this, 91 were refused in the whole day. The last two exceptions left gaps, and have since been taken back: see [stranded data](bugs/stranded-data-took-booked-room.md).

## Where stores are the limit

300 runs of the swarm's tight fleet, each with 90 jobs and two to six satellite faults:

| | admitted | failed | untouched jobs that found no room |
|---|---|---|---|
| giving jobs up | 21,596 | 7 | 2 |
| reserving until the satellite's word | 18,076 | 0 | 1 |

So such a fleet admits 16% fewer jobs. The one that was left came from a restart. The satellite could no longer evict a capture,
since it did not know whether it had sent it, and the job needed no repair that would have reserved it. A satellite now reports
what it found on its disk, and gets no new work while that is more than it has reserved.

## Wrong guesses

- *A satellite could mark on its disk what it has never sent.* A rollback brings the mark back after the output was saved.
- *A dead satellite can keep its reservations.* Then they stay in the records until the data expires, for no plan's benefit.
