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

`ground/control/setbacks.py` starts each entry from something that the job has lost. The kinds are listed below.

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

## The kinds of failure, and what the check accepts

A job is named when it loses something, by the node that notices. Nothing is logged because a deadline has passed.

| kind | logged by | when |
|---|---|---|
| `missed_contact`, `corrupt`, `spoiled_capture`, `missed_access_window`, `battery_low`, `step_suspended`, `paused_sender` | the node concerned | it loses a contact, a piece, a capture or time |
| `slow_step` | the satellite | a step has had its booked time, or another job's step falls due while the processor is still behind for it |
| `slow_contact` | the sender | a piece misses its slot, and takes longer than that lasts, in a contact that is below its rate; or such a contact makes a command over a second late |
| `large_output` | the holder | an output that is larger than booked leaves a job without room in a store, or without its slot in a contact |
| `room_taken` | ground control, or the satellite | data of the job `by` has overstayed in room that this job booked on the satellite `store`. `about` has the nodes whose faults may have kept it there |
| `cloudy` | the satellite | its mask finds more cloud in a capture than that may have |
| `plan_broken`, `copy_lost` | the leader | it finds that the job needs a repair |
| `orbit_changed` | the leader | new orbits have taken away a capture or a contact that the job had booked |
| `pass_denied` | the leader | an operator has denied a pass that the job had booked |
| `plan_slipped` | the leader | the product will be over 40 s later than planned, but not late enough for a repair |
| `admission_held_up` | the leader | it admits a job whose client has waited through trouble among the sites, on a plan that does not make up for that time, which may be a night if it has put the job's start off |
| `delivery_held_up` | the leader, or a station that hears none | the product is on the ground and is kept waiting |
| `internal_error` | the leader | its own code raises as it follows the job. That is a bug, and the check fails the run. The job keeps its plan, and fails once that is overdue |

The check takes an event as an excuse only if a node that it names had a fault, and that fault overlapped something that the job had
there before its deadline: a reservation (`booked` has `spans`, the time for which the plan uses each node), data, or a wait
for ground control. For a failed job, a fault that held at the event may also reach its last plan's reservation only later. The event must come by the deadline, give or take the contract's time to act. It may come later only as
the ground recovers from a fault of its own, or admits a job that such a fault has held up. For `room_taken`, the job `by` must have had data in a store that this job had booked. The named node must have set `by` back in a way that would excuse it, or have been out while it could have brought word of that job's end. An overrun excuses only a late job that had something at that node at the time.

Variation is no excuse by itself. Each of its three events names one step, contact or output, and the check
works out from the factors whether that really was worse than its figure. The event counts only until the job's deadline, and only for a
job that had something at that node while the cause was in the way: data or a command for a contact, and otherwise work or data. A step is in the way until
the steps that follow it without a break have run. Ground control logs no failure for mere lateness, and its `replanned` then names nobody.

A job that an overrun or cloud has made late may fail for a fault that strikes after its deadline.

Cloud excuses only a job with a capture that asked for a limit. The check makes each such capture again and runs the mask on it: a `cloudy` event must
give its true cloud, and a product may rest on a capture that is over its limit only if the job allows its best (`promise-5.cloud`).

A job that begins over two hours ahead relies on its satellites only from the `uplink_s` of its `booked` event, and on the control sites at that time.

No client sees a late delivery before its cause is logged. If a leader stops between writing a delivery and logging it, and the
deadline passes, every site answers 503 for that job until a leader has logged both.

## What the design leaves open

- A failure may name innocent nodes beside the guilty one: a missed contact, or a partition, has two ends. Until
  telemetry shows the cause, a piece that never came names its whole route, and all before it that telemetry has not
  confirmed. A step that had its inputs and missed its slot names the whole route of its command.
- A node that seems to be down loses its reservations, though it may be back in time for them. The check counts that as a setback.
  Only a relay keeps those that begin after it is expected back.
- A try that a fault has lost leaves no trace, so a client says how long it has waited, in `Overfly-Waited`. One that does not is taken to have
  waited as long as it can have, if it tries again within 20 s of wall time (`ground/network/first_try.py`). So `admission_held_up` can name the job of such a client though it never waited.
  The check takes such an event for no excuse, so that job must still be on time.
- Plans allow for variation only once it has been observed, so the first jobs of a new fleet have no margins. An output keeps
  its planned number of pieces, so one that is several times its declared size may have pieces that fit no contact, and its job then fails.
  So does a job whose real outputs are together too large for any store, after a `large_output` that names it, and with that reason.
- A piece that a lagging host has made a few seconds late can cost another job a contact. An `overrun` then names that job.
- A piece that has missed a contact by being late looks like a lost one until its holder has reported. If its destination reports first, a
  `plan_broken` names its route.
- Lost messages are not among the eight faults, so a job that they delay may name no faulty node. In seeds with noise the
  swarm asks only that some `failure` names each job that is late or fails.
- A plan whose commands are held back is not repaired until they are due, unless one of its satellites has been down for eight hours. Other jobs may
  have booked the alternatives by then. Only first plans are held back: a capture that is taken again tomorrow is commanded today, and a reboot tonight costs it a repair.
- A look is chosen again when a forecast is handed in and just before its commands leave, but not afterwards. A cloudy capture
  that the job may settle for gets a spare copy at once, in the share of a neighbour's store that plans leave free. A station may take one first,
  but only a copy in orbit can be masked.
- If word of a cloudy capture is slow, ground control may first see only that its tile is missing, and name that tile's route in a `plan_broken`.
- A plug-in that raises, crashes or breaks a limit fails its job, without any fault. The `failure` event and the job's reason name
  the step and what went wrong. The check allows this for no built-in operation, and for no stand-in.
- A move frees cameras and processors, and no storage or link time. Only routine jobs that are on plan make way,
  and a moved job moves no others. A job whose move stays unheard after its command is sent again is set back, as by any lost command.
- The ground knows who began a detour, but not its relays. If one of those is lost, it finds out only when the piece is overdue.
- A fault can strand a job's data on any satellite that makes, relays or receives it, and promise 2 forbids that satellite
  to free it. Room is booked only for as long as a plan uses it, so such data can take another job's.
  That job is named in a `room_taken` and planned again, and it may be late.
  No job is given up to make room for another. Intermediate outputs that never leave their
  satellite are reserved only for their planned time, and are evicted if they overstay (`satellite/eviction.py`). Spare copies
  and detours share the tenth of a store that no plan reserves, and a lone piece may borrow more.
- One kind of data has no reservation and cannot be evicted: **what a satellite finds on its disk when it restarts**, if that is
  an overstaying intermediate output, or a rollback has brought it back. It cannot know whether that has been saved. New plans
  keep clear of it once the satellite has reported. But a piece that was routed through that satellite earlier may be refused
  there, and must then take a detour. That is within the promise: only a job that has booked that satellite can lose room there, and the restart
  is that satellite's own fault, for which the job is named.
- A cancelled job's capacity is free only once its satellites can have heard, and its pieces under way have arrived. So is that of
  a job which is delivered ahead of its repair.
- A station keeps its booked passes in memory. If it restarts while no site leads, it misses them, and their pieces take a detour.
- Any pause spoils a capture and suspends a step. A process learns of one by SIGCONT, and counts all the time since it last
  read the clock, so a step may end up to half a second of wall time later than it could. If a whole machine is frozen there
  is no signal, and a gap under 0.75 s of wall time (2.5 s at speed 1) can go unnoticed. Under `up` and `run` the clock
  stands from a second after such a freeze until the machine goes on. It starts at no more than speed 120, and then rises by a tenth
  twice a second for as long as the host keeps up. A cluster follows the wall clock, so there a frozen host is a pause of its nodes.
- A paused sender has no airtime. On real processes its queue is put off by the pause, and it logs `paused_sender` for the jobs in
  that queue. The simulator is harsher: any pause ends the node's open contacts. The check takes a pause out of the sender's
  airtime, but the record does not say when a piece began to cross, so it cannot fault one that had enough idle time before.
- A piece that lagging hosts have made up to 20 s late keeps its slot, and may push other jobs' pieces out of a full contact. Its sender
  then logs an `overrun` for those jobs.
- A piece is given up, as an `overrun`, if it is durable more than 10 s after its contact, or more than 10 s and a quarter of a
  second of wall time after it came. It is then sent again, as is one that lay in the socket of a frozen station. A product site keeps a lost product that it has fetched, however slow its disk.
