# Moves: urgent jobs that are quicker

On the main job, urgent jobs had a p95 of 65.6 min against 67.7 for all jobs. Their tail waited for processors and cameras
that routine jobs had booked first. So an urgent job may now move steps of routine jobs that have not begun.

Latencies are in minutes. *Band* is the mean from the 92nd to the 97th percentile. The reference day has 451 urgent jobs, so
their p95 is the 23rd slowest, and differences of under 2 min in it are noise.

## Which kind of move

These are single runs of the reference day on paper. The variants were switches in a scratch copy of `planning/moves.py`, and
were not kept. With the staged planner:

| an urgent job may displace | all: p95 / p99 | urgent: p95, band | jobs moved |
|---|---|---|---|
| nothing | 59.1 / 76.3 | 55.1, 54.1 | |
| jobs whose delivery then stays where it was | 59.0 / 75.5 | 56.4, 55.6 | 15 |
| jobs that then wait no longer than it would have | 59.1 / 75.9 | 52.7, 51.9 | 69 |
| jobs that then wait at most 55 min | 59.2 / 75.3 | 54.0, 52.7 | 161 |
| any job that stays on time, if it would itself wait over 45 min | 60.2 / 80.9 | 44.5, 44.4 | 198 |
| any job that stays on time, always | 61.7 / 83.9 | 44.6, 43.9 | 599 |

We had hoped for the second row. Putting off a step within the slack before its booked transfers would change one command on
one satellite, and nothing else. But plans are packed as early as possible and have no such slack. Even when the rest of the
job could be planned again to make up the time, only 13 of 136 slow urgent jobs gained. So a move is a full new plan for the
displaced steps and all that follows from them, made by the search that repairs plans.

With the joint search:

| an urgent job may displace | all: p95 / p99 | urgent: p95, band | jobs moved |
|---|---|---|---|
| nothing | 52.3 / 71.2 | 51.6, 50.6 | |
| jobs that then wait no longer than it would have | 51.9 / 70.3 | 50.1, 49.2 | 17 |
| jobs that expect to wait under 40 min | 52.4 / 71.5 | 49.9, 49.2 | 26 |
| jobs that lose less, by the planner's cost of latency, than it gains | 51.8 / 71.7 | 49.0, 48.5 | 36 |
| the same, with its gain counted twice; four times | 52.1 / 71.4; 52.1 / 72.7 | 48.6, 47.7; 48.7, 47.8 | 60; 83 |
| **any job that stays on time, if it would itself wait over 40 min** | 52.2 / 73.3 | **45.9, 45.2** | 125 |
| any job that stays on time, always, and with no notice | 53.2 / 75.9 | 44.7, 44.1 | 433 |

The wrong guess was that the moved jobs should be chosen with care, as quick ones that can afford it. The jobs in a slow urgent
job's way are at the same crowded place, and are slow themselves. Most of them are beyond the p95 already, so moving them costs
p99 and not p95. What matters is to move for few urgent jobs: only for those that would be slow. That is also the simplest rule.

Three smaller choices made no difference that we could measure, each tried with the gain counted twice: offering the planner
every movable job and not only those near its first choice (urgent band 47.7 in both), freeing a moved job's old link time
(47.9), and giving no notice (47.5). So the last two are free, and are used for safety below. Moving only processing steps and
no captures also gave 47.8, but left the urgent p99 at 70.0 in place of 61.4, and cannot help where cameras are full.

## Under churn

These are whole simulated days of `benchmarks overload main` on the reference day, with two seeds of churn, before passes were booked
on demand. Every run passed the check, and no job was late or failed.

| | all: p95 | all: p99 | refused | urgent: p95 | jobs moved |
|---|---|---|---|---|---|
| no moves | 64.6, 64.4 | 86.3, 87.2 | 12, 9 | 64.7, 63.5 | |
| **moves for an urgent job that would wait over 38 min** | 64.3, 65.7 | 89.3, 89.2 | 10, 9 | **55.8, 56.8** | 149, 154 |
| over 30 min | 64.4, 64.5 | 86.2, 89.1 | 11, 8 | 57.8, 55.8 | 167, 183 |
| over 38 min, and an urgent job's latency costs 8 times a routine one's, not 2 | 65.4, 64.2 | 89.1, 89.0 | 12, 10 | 60.9, 52.5 | 150, 150 |

So moves take 8 min off the urgent p95, and the aim of 50 is missed. Urgent jobs that were never repaired have a p95 of 48, so the
rest is the cost of repairs. A higher cost of latency makes those unrepaired jobs 3 min quicker on both seeds, but the two p95s of
all urgent jobs average no better. We had nearly adopted it on the strength of the second seed alone.

Moves are not quite free. They add about 2 min to the p99. On paper, with booked passes, they take the reference day from 51.0 to 51.4
for all jobs and from 47.7 to 45.3 for urgent ones. On a crowded map that was not used in tuning, the figures are 64.0 to 65.4, with
97 refused in place of 93, and 64.7 to 50.9.

## A long surge

We added 700 jobs at one place, over 90 min, to two hours of the reference day. That is more than twice what the cameras there can
take in time, and 47 of the jobs were urgent. Moves alone did not get those admitted. Routine jobs had filled the cameras up to their
deadlines, so a displaced job had nowhere to go. Routine jobs therefore keep a wider margin, for about an hour, where an urgent job
has had to queue for cameras. The table is on paper.

| the margin widens if an urgent job has queued for | urgent refused | routine refused | urgent p50 |
|---|---|---|---|
| never | 4 | 399 | 163 |
| 60 min | 0 | 486 | 136 |
| **40 min** | 0 | 465 | 126 |

The rule changed no figure on the reference day or on the crowded map. In simulation with churn, no urgent job of the surge was
refused, 468 routine ones were, and two urgent jobs were late after repeated faults. Urgent jobs are admitted in such a surge, but they
are not quick: that would need moved jobs to move others in turn. Nor does a move free storage, so it cannot help where the few
satellites that see a place are full.

## Two questions to a worker

A planner worker has every job's reservations, but no job's plan or telemetry. Sending all of those with each urgent request
would take megabytes. So the first answer names the jobs in the way, and the leader asks again with just those. Only a slow
urgent job takes the second turn. Its plan starts later, by twice the time that the first turn took, and that time is kept out
of the lead time of other jobs.

## When word of a move is lost

A move changes the commands of several jobs on several satellites, and any of them may be lost, repeated or overtaken.

- *Put the moved jobs' commands in the urgent job's telecommand.* That protects the slot that the urgent job takes, but not the
  slots that the moved job gives up. The ledger may give those to a third job, whose command knows nothing of the move.
- *Keep the old slots until the satellite confirms.* That needs a second write for each move, and leaves processors idle just
  where they are scarce.
- **The later booking has the slot.** The ledger never books a slot twice, so a satellite that sees two jobs' tasks overlap knows
  that the earlier booking was withdrawn. Each command says when each of its slots was booked. This needs no order among commands
  and nothing from the leader, and it also protects other jobs from the stale tasks of a repair or a cancellation.

That keeps the urgent job and third jobs safe. For links, a moved job simply keeps its old link time as well as the new. The moved
job itself is protected by *notice*: none of its work changes until 480 s after its command is due. On Kestrel a command that gets
no answer is sent again, and that copy arrives 191 s after the first at the median, and within 449 s in 99 cases of 100. A command
that stays lost for longer is a fault like any other, and the job keeps 20 min before its deadline for the repair.

Links turned out to need the same rule. In overloaded seeds of the swarm, jobs that had never relied on a faulty node were late, because
two pieces had come for one slot and the queue behind them ran past the end of the contact. There were two causes. A repair that booked
a piece's old slot again left both transfers queued at the satellite, which now cancels the older. And a piece that has left its source
cannot be recalled, although repairs may give up its later slots. Such a piece now gets only idle time if a later booking has its slot.

One case showed only on reading the code. A new leader sent commands only to satellites that have work in the present plan. If the
old leader died between saving a move and sending it, a satellite that had lost all its work was never told. It is now.

## A moved plan must stand on reservations alone

A moved job is planned by the search that repairs plans, and a repair takes chances that a job without a fault must not. A calm
reference day, and a calm seed of the swarm, each logged `plan_broken` about nobody. In the seed, the moved plan sent pieces from the
copies that relays keep after passing them on, and cancelled the transfers that would have left those copies. The notice had made
those transfers look too late to cancel. A move now counts only on copies that the plan has reserved, and the leader checks that a moved
plan's timetable delivers before it commits it. In four calm slices of the reference day with many urgent jobs, three had a setback
before, and none has now, in 170 moves. Looking for that cause showed another, which we have seen only in a test: planning
afresh could cancel a transfer while it was too late to stop the step that reads it.

The swarm's overloaded seeds found one more. The ledger lets a job use again the room that it has yet to vacate, and in a change of
several jobs it let the urgent job use a moved job's room too.
