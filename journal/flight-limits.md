# Flight limits

**The problem.** Cameras turned in no time and batteries never emptied. Held to `examples/kestrel-flight.toml`, earlier plans left no
time to turn before 69% of their captures, and took 195 of 480 batteries under their reserve.

## No new reservations

A turn depends on both captures, so it cannot be a row of its own: the row would be wrong as soon as a third capture came between.
Instead a capture's row carries its target, rounded to a kilometre, in the spare bits of its flags. A new capture is checked against
every other within the longest turn, and not only against its neighbours, so the rest still fit when one is withdrawn.

Energy could have been a level, like storage. But a battery is a stock with a lid: what a step takes comes back only when the Sun has
paid for it, and that depends on every other load. So the planner follows the battery itself, bin by bin, and reads the loads off the
bits that the camera, processor and radio have reserved. Trials, repairs, moves and replicas needed no change for that.

A load is accepted if the battery stays above its reserve until it is full again, within four hours. A full battery has forgotten the
load, so nothing has to look further. The standing contacts, the planner and the satellites all use that rule.

**What the ledger forgets.** A job's reservations leave when it ends, but its energy is still spent and its satellite may still be turning.
Keeping ended jobs in the ledger would have given every replica a history to rebuild. So only the leader remembers, and each request
carries 4 kB: the depth of each battery, and the last few captures. Telemetry corrects it.

## What a satellite assumes when it starts

A note on its disk may be old without showing it. So at first it assumed the worst that its own rules allow: just enough for
the standing contacts until sunrise, less a booked pass that it may have pointed for. That idled it for the rest of an eclipse. Since its
first telemetry said so, the planner seldom gave it anything that it would refuse: 28 hours of Kestrel under churn logged no `battery_low`.

That was the wrong choice for a fleet without crosslinks, where a restart can stay unreported while jobs are booked on that satellite. In seed
51,000,143 a reboot ended at 1,120 s, a job was booked at 1,271 s, and the satellite refused its capture. The job was late, and no fault
overlapped its plan. A real battery has a gauge that no reboot resets, so the drivers now supply one. The satellite enters each load in
it before drawing, and a restart leaves its books as they were, except that a task which was under way ends.

On a real host the gauge is a file outside the node's folder. Syncing it would carry it through a power cut, but it could still be old after
a restored folder or a node's stay on another host, and an old reading can take a battery under its reserve. So a host clears its gauges
when it starts, and the worst assumption remains for that case alone.

We first told the planner only of the battery. On a fleet that needs 12 minutes for its longest turn, repairs then gave captures to
a satellite that had just restarted, again and again: one job had 7 plans for one fault. A restart now counts as a capture of an unknown target.

With a weak array it is the four hours that bind, and not the reserve. Steps that had lost their slots used them up before the planner knew, and
a job that no fault had touched lost its capture. Work that is on plan now has six hours, and other work is reported as it starts.

**Left open then**, and since [mended](bugs/flight-gaps.md). Ground control can book energy before it hears that a step out of its slot has taken it. Holding such steps to the margin that
plans never book would close that, but the margin is one bin of work, so longer steps would run only on the array's surplus. That has not
been built or measured. An unreported restart also still costs the longest turn, which a capture that is booked meanwhile may not have.

The contract does not say whether a suspended step draws power. Satellites and the check both take it that it does.

## Contacts

Kestrel's standing plan fits its batteries as it is, even with each processor busy half the time. Other fleets' do not, and a block of the plan
must still follow from the fleet file alone, whatever happened before it. So a contact is judged together with all of a higher rank,
whether or not those are kept. That drops more than it must, and needs no history.

Cancelling an idle crosslink has the two generals' problem: neither end can know that the other has heard, or has not restarted since.
So no plan counts on the energy, and a satellite credits it only when the link's time is over.

On 40 overloaded seeds of the swarm's five fleets with batteries and crosslinks, paired, cancelling gave 10,692 deliveries against 10,659, 3,002 refusals
against 3,045, and 1,336 late jobs against 1,321. That is a small gain. On Kestrel's day it cancels about 135 links an hour.

## The order of the tiles

On paper, with the reference day's jobs from 12:00 to 15:00, and with the 1,089 jobs of the four busiest places of a day in daylight:

| the next tile of an overflight is | p50, min | p95, min | busy places: refused | from one capture's start to the next |
|---|---|---|---|---|
| the hardest to see, as without turns | 38.6 | 59.1 | | |
| the nearest | 39.0 | 58.9 | 172 | 20.91 s |
| the one that can start soonest, after any job's capture | | | 171 | 20.85 s |

The order hardly matters on Kestrel, where a job's tiles are 2.5° apart and the satellite's own motion adds as much. The nearest was kept,
since it is cheap and does matter for tiles that lie further apart. The third was not committed.

## A day in daylight

The targets were a p95 of 180 min, at most 2% refused and none failed, on the reference day in daylight with 5% churn. **They were missed.**

    python -m benchmarks overload flight --workload daylight.jsonl.gz --faults churn-48h.jsonl

| of 8,511 jobs | p50 | p95 | refused | failed | late | least to spare |
|---|---|---|---|---|---|---|
| with slew and power alone (`c878934`) | 70.9 | 307.1 | 282 | 5 | 28 | 0.14 s, 7.3 Wh |
| with the two rules kept below, read at 24 h, when all were submitted | | | 188 | 4 so far | | |
| after the fixes of many bugs (`c43132e`), stopped unchecked at 21:18, when 7,796 were submitted | | | 1,132 | 0 so far | | |
| on real processes and an overloaded host, with more fixes, stopped unchecked at 25:57, when 2,177 were under way | | | 1,619 | 9 so far | | |
| simulated at `49734dc2`, stopped unchecked at 17:00 after 40 minutes, when 2,458 were under way | | | 301 | 0 so far | | |

Of those 1,132, 1,048 were refused for room that is kept for urgent jobs, smaller jobs and repairs. That is [the price of reserving room until the data expires](#the-stores-are-full-on-paper).
The real run had over 5,000 overruns, so its figures do not count. Each of its nine failed jobs had been set back, and then had no daylight capture left before its deadline.
A second real run, on ten cores, [starved its sites](bugs/starved-sites-deposed-each-other.md) and was stopped at 12:58. So this day has not been played to its end since the fixes.

**The cameras are full.** The night's orders all start at dawn. At the busiest place 1,350 captures then wait for cameras that take about
95 an hour. Over the four busiest places an overflight takes 5.4 captures, 21 s apart, and 511 of their jobs are refused or take over 180 min on
paper. A p95 of 180 allows 425 in the whole world. A rough model with cameras alone gave these counts of such jobs, and of refusals:

| seconds from one capture to the next | 15 | 19 | 21 |
|---|---|---|---|
| first come, first served | 352, 106 | 470, 175 | 620, 232 |
| all orders known, smallest first, and those that miss 180 min served last | | 319, 144 | 361, 173 |

So the target needs either the knowledge of tomorrow's orders, or a rule that makes slow jobs slower on purpose. Since satellites are
commanded late, the planner could sort each morning's orders again before dawn. That is the next thing to try.

| tried | result | |
|---|---|---|
| leaving early overflights to a forecast of smaller jobs | in the model, 11 variants all did worse: 568 to 671 slow jobs against 528 | orders that never come waste cameras |
| large jobs leave the last 30% of their deadline to small ones, over a crowded place | busy places: 156 refused and not 172 | kept; with 45% it was 167 |
| no overflights withheld for urgent and small jobs | 164 refused and not 171 | not kept, since those need them |
| tomorrow's crosslink time counts a quarter as backlog | no refusals for congestion, where there were 84 | kept |

That last one was a wrong measure. The backlog looks three hours ahead. Jobs that start at once fill only about the first 45 minutes of that, but
tomorrow's fill all of it, so the same traffic looked about four times as heavy.

Each failure whose reason we read needed a capture again after sunset, and the next daylight came after the time at which a job is given up.

## The stores are full on paper

Nine in ten of the refusals at `c43132e` were of jobs that would have started after 21:18. So we booked only such jobs on paper, the 3,264 that were submitted by then,
with flight limits and no faults. The variants put back one or both of the shorter reservations that [a fix took away](bugs/stranded-data-took-booked-room.md).

| code | refused by 15:00, of 1,346 | by 21:18, of 3,264 | ms a plan, just before 15:00 |
|---|--:|--:|--:|
| `3e71279`, before the fixes | 0 | 58 | 137 |
| with the fixes | 39 | stopped at 15:23, with 80 | 1,136 |
| but a relay's room ends when the pieces have left (B7) | 8 | stopped at 15:14, with 9 | 415 |
| but room that is booked far ahead ends an hour after the delivery (B8) | 0 | 61 | 152 |
| but both | 0 | 59 | 163 |
| with the fixes, and stores twice as large | 0 | stopped at 16:33, with 0 | 179 |
| the simulated day at `c43132e`, counting the same jobs | 5 | 1,025 | |

Each is one run on a busy host. On paper the refusals begin about an hour sooner than in the simulator, and we do not know why.

**It is the fix of B8.** Without it alone, all the other fixes together refuse 3 more jobs than before, and 966 of those 1,025 are admitted. A job's room is now reserved until
six hours after its deadline, which is 11.5 hours at the median. A job that starts at once gives it back at its delivery. But those that wait for dawn are all booked before any has been delivered,
so they must fit together. At 14:35 each held 26 GB, of which 11 were on relays, which is how the fix of B7 adds to it. The median store was then booked to 68% at its fullest,
and a tenth of them to the 90% that routine jobs may book.

**The refusals are true of the reservations, and not of the bytes.** What these jobs lack is storage: all 80 were admitted with larger stores, and also with the shorter reservations.
Their reason is right, but names cameras and processors too. Unless a fault stranded data, the room that they were refused would stand empty.

**It is the price of the promise, and no mistake that we could find.** A fault can keep saved data in a store until it expires, and no satellite may delete it. Any earlier end
lets one job's fault take another's room, which was B8. [Storage](storage.md) had seen these stores fill before. A fleet that takes so many orders for the next morning needs larger stores.
Refusing fewer in the same stores would take a new design, such as routes that are booked over fewer relays, or data that expires sooner. Neither has been tried.

## Cost

Without these limits the swarm's events are the same byte for byte. On one shared core the median plan of the main job took 31.8 ms, against 32.3
before. In a profile of the day in daylight, turns took 5% of the planner's time and batteries 2%: the rest is the wider
search of jobs that queue for hours.

## The design as of 8 January 2027

A fleet file may say that satellites need time to turn, and that they live on batteries. Both limits are booked by the planner,
kept by each satellite whatever it is commanded to do, and audited by `overfly check` (`audit/flight.py`).

| | the planner | the satellite | after a restart it assumes |
|---|---|---|---|
| turns | A capture's reservation carries its target. A new one keeps clear of all within the longest turn, and is at least that far ahead (`resources/turns.py`) | waits until it has turned, and drops a capture that would spoil a later booking (`satellite/attitude.py`) | where its gauge says that it pointed, or without one the longest turn |
| batteries | reads each battery off the time reserved on its camera, processor and radio, and puts a step off until the battery can bear it (`resources/batteries.py`) | asks its own books before each capture, step and booked pass, and again while a step runs long (`satellite/battery.py`) | what the battery's gauge reads (the `Gauge` port), or without one the lowest charge that its rules could have left |

Both sides hold a battery to one rule (`contacts/energy.py`): a load must leave it above its reserve until it is full again, which must
be within four hours. The planner leaves a margin to the satellite's limit. Work that has lost its slot may use only what is left after the work that is
booked. No step draws more than that margin outside its slot, since more may have been booked than its satellite has heard of. A slow one
that needs more is cut short, and its repair books a longer slot. Telemetry carries each satellite's charge. Ground control adds what has been
booked since, and sends the result with each request to a planner (`resources/flight.py`). It also writes that to the records whenever a
plan leaves them, for the next leader.

Contacts draw power whatever they carry. So the standing plan leaves out the slowest crosslinks that a battery could not pay for
(`contacts/thinning.py`). And where booked work takes a battery near its limit, ground control *cancels* its idle crosslinks ten minutes
ahead, and tells both ends (`ground/sequencer/savings.py`). Each logs `link_cancelled`, and `contacts.csv` has no row for the link.
An end that has no word of it points in vain, and pays for that. The record lists such contacts, and the booked passes for which only the
satellite pointed, in `unanswered.csv`. The check charges each to its `a`.
No plan counts on that energy until the satellite has reported it, so lost word costs only the saving.

## What the design leaves open

- A satellite's gauge, which tells of its battery and of where its camera points, survives a reboot, a dropout and an old or damaged disk.
  It counts every standing contact as paid for, so the charge that is shown is a lower bound. After a restart of the whole host
  (`overfly up`, or a host of a cluster) it may be old. That host's satellites then allow for the longest turn, so no capture is ever booked sooner than that.
  They take themselves to have done all that they had been commanded, and to have worked flat out from their next contact on. If every site has restarted
  too, the leader assumes as much until each has reported. A `battery_low` has that restart as its `detail`, until the battery has been full.
  In a cluster, one host may restart unheard. So its satellites report their charge every five minutes, and a new job is booked as if each had worked flat out since its last report.
  The leader sends that report back once it hears of a new start, and with each command. So a satellite whose gauge is lost or older assumes no more than that, unless the leader is new too. A refusal that is only for the slack says so. A repair may use it. `overfly simulate` and `overfly up` keep none.
- A step that is out of its slot, is slow, or has been drawn out by a pause, may take only what is booked in its job's other slots on that processor, and the margin of the battery that no plan books. If it needs more, it
  waits for a repair or for the Sun, or is given up as `battery_low`. A slow one is then booked again, for at least half as long again as it had run. Its job's steps also get the time in which their satellite would be idle, and all that is left if the job could not outlast another cut. A cut may cost an orbit or two, so steps that need nearly all the time until the job must end can still fail it.
- The array, the bus and passes come first. If the bus alone would drain a battery in an eclipse, Overfly cannot prevent that, and
  `overfly check` reports it.
- A battery must be full again within four hours of any load that is booked. A large one with a weak array is used only that deeply.
- The check counts the captures and steps that ended, since the record has no others. Satellites also count those that they gave up.
- A leader that finds no record of the batteries, as after a restore, takes each to be empty until its satellite reports. In a fleet's first
  four hours it takes them to have been full at the epoch.
