# Lateness is not loss

## The problem

A timetable that is kept to the second is brittle. Ground control took a step that started 10 s late for one that would never run, and a repair
moved it to the back of the queue. With the modest variation of [variation](variation.md), 288 jobs had 1,936 new plans, where an exact world had 108.
Every one of those blamed some nodes, and a blamed node's copies cannot be counted on, so surplus copies were never deleted either.

A prototype showed what helps. On the reference day from 12:00 to 15:00, under churn, it took p95 from 136 to 85.5 min, and new plans from 13,227 to 1,342.
Carrying lateness forward was worth 7 min of that. It had been given the distributions, and was never checked against the promises.

## Decisions

**Who may push whom follows from promise 5.** The prototype let any late step keep its place, and let an early one delay others by 45 s. But a job
that is pushed may end late, and must then have an event that names a node which it relied on. A slow contact on the other side of the fleet, which
made another job's tile late, is no such node. So there are two cases.

| a step is late because | it may | the job that it pushes |
|---|---|---|
| this processor has been slow | keep its place, however late | is named in a `slow_step` of this node |
| its input came late | push others only so far that their outputs still make their first hops | is not harmed, so needs no event |

Links have the same rule. Late pieces keep their places only in a contact that is itself slow, or that carries an oversize piece.

**Neither needs an estimate to begin with.** A satellite sees for itself that a step has overrun, so the first rule holds from a cold start, and an exact world never
meets it. Only what depends on a guess follows the observed spread: starting early, pushing within a buffer, and how long ground control waits for a piece.
That is the *allowance*, 4,000 s times the spread, or about 480 s in `varied.jsonl`. The factor was a first guess and has not been tuned.

**The satellite says that a step is behind, and when it will end.** Ground control cannot tell a queued step from a lost command or a pause, and it cannot
see the other jobs in the queue. If it blamed nobody whenever it was unsure, a real fault could go unnamed. So lateness needs positive evidence, and all else is blamed as before.

**A piece cannot be later than its last contact.** Nobody reports a piece that is only slow, so it counts as lost once that contact has closed. A piece that
was too late for a contact says so in its detour, which blames nobody. If the detour is in time it spares the job a repair, though no repair is built on it.

**An early output takes unreserved storage**, the tenth that plans leave free, since its own reservation has not begun.

**A repair books real sizes.** A step's factor is the same in every attempt. Repairs that booked the mean again and again routed pieces that could not fit
their contacts: seed 10003430 had 9 new plans for one job, and now has at most 3. Only sizes above the declared ones are booked, so that whatever overruns a booking is also worse than its figure.

## Figures

The jobs of 12:00 to 13:30 on the reference day, simulated from an empty fleet that has observed nothing: 803 jobs, one seed. *Warm* are the 563 that came after the
first half hour. All rows have the planner's margins. None had a job that was late, refused or failed.

| | warm p95, min | warm jobs planned again | new plans, warm | new plans, all | events |
|---|---|---|---|---|---|
| exact, with churn, at `094abe9` | 61.7 | 25.6% | 245 | 298 | 140,086 |
| exact, with churn | 60.1 | 24.5% | 231 | 289 | 138,828 |
| **varied, with churn** | 75.6 | 33.0% | 354 | 510 | 160,462 |
| **varied, with no other fault** | 64.8 | 7.6% | 58 | 121 | 164,611 |
| the same, before a step that lacks its input was reported at once | 64.0 | 6.0% | 43 | 99 | 162,755 |
| as the last row, with `allowance_s = 0` | 67.6 | 11.9% | 106 | 199 | 171,020 |

So the allowance halves the new plans. Of the 240 cold jobs, 17% are planned again with no other fault. Reporting a missing input at once is for the sake of
losses that nobody has witnessed. One seed cannot show what it gains under churn (75.6 against 76.4 min), or whether its cost here is real.
The varied run under churn takes 1.4 times the CPU of the exact one, where it took eight.

Counting on late pieces' detours took the new plans from 574 to 538 under churn, and from 148 to 134 without, though other changes came between those runs.

## What the swarm found

Varied seeds are now held to the bound on new plans, with variation as one fault, and seed 11000114 keeps the bound on copies.

| seed | what was wrong | the rule now |
|---|---|---|
| 10700447 | A job fell due while the processor was still behind, 94 s after the slow step had ended. The check refused the event. | A step is in the way until those that follow it without a break have run. |
| 10002086 | A relay logged a slow contact *about* its peer, which had lost its disk earlier. The check took that for word of the loss, and held the relay to it. | Such an event is about its sender alone. |
| 10003430, 10005404, 10008717 | Repairs booked oversize pieces at the mean size. | Real sizes are booked. |

After these, 1,500 seeds from 10003000 and 60 overloaded ones from 11000100 broke no promise and no bound.

Of 1,292 earlier seeds with variation and no other fault, and 16,825 jobs, 7 jobs failed. All were on the fleet with 4 GB stores, with sizes of up to twice the figure. In the
three that we traced, the merge's real inputs and output came to 4.6 to 5.3 GB, which no store could hold.

## Not done

- A busy processor that has fallen 200 s behind stays so until it has a gap, and the planner books on it as if it were on time. That causes most of the new
  plans after a cold start. Running the most pressed step first, or telling the planner each processor's delay, might cure it.
- A relay does not reroute a piece that will miss a later contact of its route, until it has.
