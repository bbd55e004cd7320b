# Naming a job only when a fault sets it back

## The problem

Promise 5 wants a `failure` event before a job ends late. At `1170729` the leader made sure of that as the job ended: it logged
`late` or `maybe_late` about every node of the job that had had or seen any trouble. The check asked only that one of those nodes
had had a fault at some earlier time. Under churn that is true of half of all jobs, so a bug that made jobs late would have passed.

Measured on hours 13 to 16 of the reference day under its churn, simulated, with `benchmarks.main_job` and `benchmarks.excuses`.
For the old code, the entry that a late job would have got was logged for every job.

| code | check | jobs never planned again | would pass had they been late |
|---|---|---|---|
| old | old | 1,526 | 828 (54%) |
| old | new, with a grace for any fault of the last 11 minutes | 1,526 | 156 (10%) |
| old | new | 1,526 | 2 (0.1%) |
| **new** | **new** | 1,529 | 3 (0.2%) |

Those three had each missed a booked contact, and were named then.

## What is logged now

`ground/control/setbacks.py` starts each entry from something that the job has lost. `docs/promises.md` lists the kinds.

- **Trouble before admission** cannot be seen: a try at a frozen site leaves no trace. Naming every job that is admitted after trouble
  would be the old list again. So a job is named, at admission, only if its plan would miss the deadline as counted from the
  earliest possible first try. The check looks in the clients' history for a try that really failed. So the event can name a job whose client never waited, which is
  a known issue: the leader gets the same bytes whether or not an earlier try was lost at a site that was down.
- **A delivery that is seen before it is logged.** Logging before the write would let a client see `downlinking` after the `delivered`
  event, which breaks promise 4. Hiding every delivery until a second write would give 503s in a calm run. So the write leaves a
  marker, which is deleted once the delivery is logged, and a site answers 503 only if it finds the marker after the deadline.

## What the stricter check found

Few jobs in the swarm are late by a small margin, so a late job says little about small setbacks. We therefore also judged every job
as if its deadline had been 60 s after its first plan's delivery, which is the least margin that admission keeps.

| seed, as it was then | what was wrong | the rule now |
|---|---|---|
| 557 | With no fault, a depot's older word overtook its newer one, and the delivery waited 60 s. | The leader keeps the later word. |
| 2225 | The leader was cut off for 100 s, too short to notice, and blamed the product's route. | Whoever blames a station names itself too. |
| 2897 | A repair gave away the slots of pieces that a radio had already queued. They went anyway, and delayed three untouched jobs. | A repair keeps those slots. |
| 3372 | A piece reached a relay after its next contact had failed, and took a detour that nobody logged in time. | The relay names the job then. |
| 197, 2452 | Our first check allowed a site too little time to catch up after its fault. It takes 420 s in the simulator. | It allows ten times the contract's time to act. |

## A full store

A job that is set back keeps its data for longer than it had booked, and the next job's step found no room. We looked at what such
stores held. Most of it could go without touching promise 2: outputs that had never left the satellite and had been read already,
inputs whose readers were saved, and copies of jobs that had ended. `satellite/eviction.py` frees those when a step needs the room.
A crowded satellite also reports every 200 s instead of every 1,800 s, and the ground tells it what a job that was set back no longer needs.

The swarm's tight fleet, in runs of 90 jobs with two to six satellite faults:

| | runs | jobs admitted | steps dropped as `store_full` | of those, of jobs that no event had named | late with no cause |
|---|---|---|---|---|---|
| before | 150 | 10,789 | 44 | 9 | 0 |
| after, the same runs | 150 | 10,794 | 3 | 1 | 0 |
| after, fresh runs | 400 | 29,026 | 19 | 2 | 0 |

What was left were stores full of saved data that the satellite must take to be needed. A scenario in
`tests/simulation/test_tight_stores.py` made an untouched job 137 s late that way. Only the end of its job frees such data, so
ground control now gives up the job that was set back. The question was when. These are new runs of the same kind:

| the job is given up if | jobs admitted | given up |
|---|---|---|
| its data overbooks a store that an untouched job has reserved | 1,148 | 11 |
| the same, counting only needed data against the whole store | 1,147 | 7 |
| **kept**: a forecast of what the store cannot free leaves no room for an untouched job's output or piece | 2,289 | 2 |

We guessed that this would end the drops, and it did not. In all three that remained, a satellite had come back from a reboot with
data that nothing reserved, and a new job was planned onto it. In two of them a repair had given that data up for lost.

| 420 runs, about 30,240 jobs | given up | steps dropped | of untouched jobs | late with no cause | main job's p95 |
|---|---|---|---|---|---|
| giving up only | 2 | 24 | 3 | 0 | 89.4 min, as before |
| **kept**: and data on a satellite that is down stays reserved | 4 | 12 | 1 | 0 | 89.0 min |
| and a half-full store reports every 200 s | 6 | 9 | 0 | 0 | 91.0 min |

The last column is one run each of `python -m benchmarks main_job --simulate`, so the last row may be chance. The one drop that is
left was caused by a delivered job whose end the satellite had not heard of. To rule that out, no job could reserve room that another
has held until the satellite has confirmed that it is free. We did not try that, since every calm day would pay for it in refusals.

A review found that an announced outage made the same untouched job 137 s late. The plan that avoided the outage overbooked the
store, and its job could not be given up, since nothing had set it back. Such a plan is now refused, and the outage is
handled as a fault when it comes.

Giving jobs up has since gone: see [storage](storage.md).

## What it costs

The p95 wait on the slice above was 72.3 min before, 71.8 min with the new log and the eviction, and 72.9 min once repairs also kept the
queued slots. Each is one simulation, so we cannot tell that last step from chance. With `main_job`'s own generated day it was 92.3 min
both before and with the new log and the eviction.

## A command that was late with no fault

On Kestrel, 3 of 5,000 jobs missed a capture in a run without faults (`overfly generate workload --seed 1104 --jobs 5000 --hours 8`,
simulated with `--seed 1`). The check did not mind, since none of them was late.

A plan's commands may leave up to half of `command_guard_s` after the time that it was planned for, and all three had left 7 to 8 s late.
That guard was kept only at the end of a command's route, as if a late command arrived just as late. But a route could cross a contact
4 s before it closed. A command that missed that contact took another way, once 200 s longer. We had suspected full uplinks, and they
played no part.

Now each contact on a command's route stays open for the whole guard after the command is due. Planning every route from a later
departure would have covered the leader's delay, but not a queue on the way. A leader that is later than the whole guard logs an
`overrun`. And the check flags any job that a failure names in a run without faults or overruns.

A second cause was found later. A plan reserves room on the uplink by its tasks and hops, but a command repeats the job's key and
step ids for every input. With names of 1 KB, one that was taken for 6.5 KB had 1.3 MB, and 30 such jobs made commands up to 33 s late.
Large commands are now compressed, which leaves 15 KB of that one, and none was over a second late.

## Failures that are logged after the deadline

The check took such an event as long as the job was still in orbit, and did not ask whether the fault had come before the deadline.
We expected sparse fleets to need that, since their telemetry can take hours. In 2,100 swarm seeds, 1,782 jobs were late or failed.
Of those in seeds without noise, none needed it unless ground control had itself just been out. The reason is that a plan delivers before
its deadline, so the leader misses the product in time, with or without telemetry.

What the leader then names must include the faulty node, though. Four seeds in 47,300 had shown that it might not:

| seed | what was wrong | the rule now |
|---|---|---|
| 32020352, 32042564, 32061692 | A command was lost, and its satellite restarted long after the slot. Only the satellite was named. | An outage explains a task that never ran only if it began before the task's end. |
| 32082374 | A holder restarted without its pieces, and nobody was named for them. | A holder that has restarted is named for what it no longer reports. |

By the same reasoning, a piece that never came now names all that it depends on, as far back as telemetry has confirmed nothing.

Three more holes showed in later seeds. The first two were there at `094abe9`.

| seed | what was wrong | the rule now |
|---|---|---|
| 21720262 | The leader died between saving a repair and logging `replanned`, so nothing showed why a reservation had been given up. | A new leader's `booked` says whom the repair avoids. |
| 21720869 | A satellite was paused between two steps while the only site was down. No step was suspended, so nothing was logged. | It logs a step whose slot it has slept through. |
| 1831129 | A submission was lost in a partition too short to be noticed, and the client's next try started the job's clock eight minutes late. | A site repeats an unanswered submission once, and the leader names both ends of one that was held up. |
