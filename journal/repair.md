# What a failure costs a job, and what helps

**The problem.** Without faults the p95 wait was 62 min. The first simulation with 5% churn gave 82 on the day's
first 500 jobs (51 without), and moved 1.73 times the data. A whole day was at 98 min and failing jobs when we
stopped it.

## First, a bug: repairs that chased their own tail

Some jobs were re-planned every 45 s, up to 18 times. The ground dated a reported copy from the *latest* report that
named it. A later report therefore made the copy look too late for the shipment that had already left with it, and
the piece was shipped again. Dating it from the first report gave 76 min and 1.52 times the data.

## Then, where the time goes

The figures below are from simulating four slices of the reference day with its churn, about 4,800 jobs in all. *Tail* is
the mean wait from the 92nd to the 98th percentile, which is steadier than p95; even so, differences under about
2 min are noise. Without faults the slices give a p95 of 62.4 and move 60.5 TB.

| what was lost | share of jobs | mean delay to such a job | of the tail's 84 min |
|---|---|---|---|
| nothing: the first plan | | | 62.2 |
| a relay on the way to the joiner | 15% | 13 min | 12.8 |
| the joiner | 3.4% | 21 min | 3.9 |
| a capturing satellite | 3.1% | 14 min | 2.5 |
| an order, so that a look was missed | 1.2% | 21 min | 2.0 |
| a relay on the way down | 7% | 5 min | 1.5 |

We had expected lost joiners to set the tail. It is relays. Tiles reach a joiner that is crossing their satellite's
track, by a chain of contacts that exists once. Data moves hardly faster than satellites do, so a piece that misses
the chain cannot catch up. In a sample of some 65 such breaks, most local detours would have arrived 13 to 50 min late,
or never.

## Options

| variant | p50 / p95 / p99, min | tail | TB |
|---|---|---|---|
| tolls of 0.6 s per second on the air and 30 s a hop, for repairs too | 40.0 / 83.8 / 110.1 | 84.4 | 72.7 |
| tolls of 1.0 | 40.1 / 86.2 / 114.7 | 87.1 | 68.0 |
| tolls of 2.0 | 40.9 / 86.6 / 119.1 | 87.7 | 63.2 |
| tolls of 1.0, and up to 12 times that for small jobs | 40.9 / 85.2 / 116.5 | 86.2 | 66.7 |
| tolls of 1.0, pieces of 125 MB | 40.4 / 86.5 / 116.5 | 88.0 | 73.3 |
| every repair plans afresh all that has not begun | 40.4 / 88.0 / 121.1 | 89.7 | 75.9 |
| A: plan again on good news, orders sent twice, and a second try straight after each costly repair | 39.8 / 82.7 / 108.3 | 83.7 | 75.2 |
| **B, kept**: A without the second try, and hopeless detours are not taken | 39.9 / 80.4 / 104.0 | 81.2 | 71.8 |
| B, and a charge for each relay by how long it must stay up | 39.9 / 80.2 / 105.7 | 80.9 | 68.5 |
| the same, with 80 s a hop and pieces kept to one route | 40.2 / 81.7 / 103.1 | 82.4 | 69.0 |

The losers are in commit `f54120e`, behind switches, and were removed in `305c104`. The parts of B were not measured
one by one. Before these runs, on longer slices, repairs paid no toll and the run moved 1.47 times the data of one
without faults; with B it is 1.19.

- **Good news** is a node that returns, or a joiner whose inputs come early after all. The job is planned afresh,
  with the attempts that it had given up if they have turned up again, and the plan is taken if it gains 150 s.
  That happens to about one job in ten and gains 7 min.
- **A hopeless detour** would arrive later than the ground could arrange. The piece rests where it is instead, and
  is then a nearer source than its anchor.

## Wrong guesses

- *Planning afresh must beat patching.* It is worse. Each new plan is as brittle as the last, and throws away routes
  that had survived so far.
- *Smaller pieces give more ways through.* They give more relays to lose.
- *Charging for risk would steer big jobs to safer joiners.* It traded 2 min of repair for 2 min of first plan.

## Who is to blame

With `misses.jsonl`, the check counted 8 of 197 re-planned jobs as not depending on a missed window. Each one that we traced
did depend on one, but the ground had named an innocent node, which some other miss had touched.

| why it named the wrong node | now |
|---|---|
| A report started its repair before the silence in the same letter was read. The repair could also book the relay that had just failed. | Silences are read first. |
| A piece's second detour replaced its first, and with it the contact that had really broken. | All are kept. |
| Of a route that had not delivered, it named only nodes already known to have had trouble. Word of the real cause is often still on its way. | It names the route. |
| A look missed for a late order named only its satellite. | It names the order's way too. |

Three later days counted 2 of 212, 1 of 193 and 1 of 226, and we put that down to the check, which can link a plan to a fault
only by names and times. That was wrong. At `69b3f31` it counted 3 of 240, and all three were ours.

| jobs | what was wrong | now |
|---|---|---|
| 2 | Two windows of one satellite were missed, 67 s apart. That made two witnesses, so a sound satellite was taken for down, and jobs that had used neither window were re-planned. | An outage cuts all windows at once. A cut 40 s or more after a silence cancels that silence. |
| 1 | One late order cost looks on two satellites. Word from the second came after the repair for the first, when the ground no longer knew which way that order had gone. | It keeps the ways of every revision. |

The same day then counted 0 of 224, took no satellite for down, and had a p95 of 61.9 min against 62.3. The check is unchanged.
Three of its 346 new plans still named only the sound end of the dead window. In the one that we traced, word of a piece's second
detour had overtaken word of its first. A detour now names every peer that its piece has missed.
At `b9c69a4` the day counted 0 of 240. Two new plans named no faulty node, each after a capture that began late but within its
look. Those now name the order's way too.

**It is not always none.** With that, and the planner of `7f04024`, the day counted 1 of 239. That job had booked a satellite that
had just missed a window, and its second repair names it. Its first named only a bystander of an earlier miss. It seems that word of
a detour came before word of the silence, and `Repairer._mend` then prefers any troubled node to the ends of the missed contact.
Naming both is the likely cure, and has not been tried.

Two misses at one satellite within 40 s still look like an outage. And on real processes a frozen satellite's windows are cut
only as each is next used, so it may now take one more silence to be down.

## Late orders

The 1.2% in the first table is from before orders went twice. In hours 12 to 16 of the churn day, simulated, it is 7 jobs of
2,123, or 0.3%. Of 4,717 orders for a look, 81% had a second way that was in time, and none of those was late. All 7 had no
such way, and a relay that died within five minutes of the sending. We left those.

One cause was avoidable. A window that is cut stays dead, but the ground forgot that as soon as both ends had spoken, and
sent orders and pieces into it for up to ten minutes. It now keeps those satellites out of new plans until the window would
have closed. An order *to* one of them may still try the dead window, and is then rerouted.

| with that, and silences read first | before | after |
|---|---|---|
| churn, hours 12 to 16: jobs with a late order | 7 | 7 |
| looks dropped as missed | 32 | 21 |
| plans broken | 1,037 | 982 |
| wait, mean and p95, min (within the noise) | 46.9, 88.7 | 46.5, 86.6 |

With `misses.jsonl`, 31 looks had been dropped by 17:00. Three later days, with other changes too, dropped 20, 15 and 38. So
no gain in the wait is shown.

The simulator was also harsher than the radio: a window that had not opened never did, though its peer was back. Now it does.

## At 20% churn

The planners became the queue. Each node that returned was good news to every job that had ever relied on it, and those tries
ranked as repairs. They are now put off while the planners are behind.

| hour of the day | 4 | 6 | 8 | 9 | 10 |
|---|---|---|---|---|---|
| median time from a broken plan to the next, s: before | 9 | 36 | 130 | 237 | 391 |
| after | 9 | 15 | 21 | 41 | 92 |

There were also three needless ways to fail a job:

- Every failure that we saw, 8 in two runs to 11:00, was a search that found no repair. The three that we traced were
  given up at the first such search, with over two hours of grace left. Now an hour of them is needed.
- A job was given up at its 60th plan, and some had reached 40 by 07:00. Now its repairs are only spaced out.
- A step that a restarted satellite refused, hours before its slot, counted as run again. And the budget was the same for
  16 captures as for one.

What is left is storage. From about 09:30, with over 600 jobs under way, first plans and repairs are refused for want of it,
while the median store really holds 44 GB of 128, and the fullest 100. We have not found out how much of what is booked is needed.

## Since

`the-tail-under-churn.md` measures these again with less noise, and tries more. A spare capture is still not tried.

## Repair less, keep more

At `8c9164f`, 5% churn re-planned a quarter of all jobs, some a dozen times. Of the 9 min that it added to p95, 3 were slower first plans and 6 were
repairs: 2 for aggregators, 2 for relays and 1 for cameras. Taking resources from other jobs gained nothing. Spare links, pre-emption and terminals that are
matched anew all came within 0.5 min of zero, and even free resources for repairs stopped at 65.0. Using what exists did gain. A prototype took
2.1 ± 0.25 min off p95 on seven seeds, and data from 1.25 to 1.14 times that of a day without faults.

| rule of the prototype | gain, min | now |
|---|---|---|
| a relay keeps a piece for 30 min after passing it on | 0.75 | `planning/problem/trail.py` |
| no attempt is superseded for 25 min, and any that a live node reports whole is taken up again | 0.4 | `ground/jobs/revival.py` |
| a repair that delays a slow job is also tried afresh, and with its last tiles captured again | 0.2 to 0.5 | the planner's search |
| a repair owes a backup only to what the old plan protected | 6 TB | `planning/placement/second_copies.py` |
| the three bugs below | 0.3 | |

Three bugs made repairs cause repairs.

| what was wrong | the rule now |
|---|---|
| Each repair dated every copy from then. A step or transfer that had already used it then seemed to have lacked it. | A copy keeps its date. |
| A piece on a detour reached a relay that held it for a repair, and replaced the reserved route with its own. | The detour ends there. |
| A repair counted on a detour, and went on doing so after word that the detour had failed. | No repair counts on one. |

That left the question whether to count on a detour to a satellite at all. It gets only idle link time. Whole reference days with 5% churn, seeds 1 to 4,
before the joint search:

| | p95, min | p99 | re-plans, mean | TB, mean |
|---|---|---|---|---|
| before | 69.9, 69.9, 71.2, 68.6 | 91.7, 93.8, 96.8, 91.1 | 4,294 | 103.1 |
| revival and the three bugs, and a detour counts until it fails | 69.3, 68.6, 69.5, 68.1 | 93.9, 91.6, 93.8, 92.7 | 4,361 | 102.6 |
| **kept**: and a detour to a satellite counts only once it has arrived | 68.9, 68.1, 69.8, 67.7 | 90.6, 91.1, 92.2, 89.7 | 4,268 | 103.0 |

So these rules gain 1.3 min, and the count of re-plans hardly moves. We had hoped that it would. But on seed 2, 2,315 of the 4,337 re-plans
followed a fault that the job had not met before, and only 167 one that it had. In the other 1,855, no node was down while the plan needed it. The three of those that we traced
had a node that was down at the time and would have been back before its turn. Ground control now expects such a relay back.

**Repairs in a storm.** When half the fleet is lost at once, ground control needs a quarter of an hour to learn who is down. In that time 580 jobs had 2,985 repairs, each through
nodes that were not yet known to be dead. So from a job's third repair within 20 minutes, each one doubles the wait for the next. That replaces a spacing that began only at the
30th. The swarm now allows a job three new plans for each fault so far, and three more.

That bound failed in 2 of 9,000 seeds, and each showed a missing rule.

| seed, as it was then | what happened | the rule now |
|---|---|---|
| 201736 | After one missed pass, twenty pieces of a product were on detours over slow links. Each repair counted on those that had not failed yet, and broke with the next. | A detour to the ground can spare a job its repair, but no repair counts on it. |
| 211370 | A frozen satellite had a capture, and no witness had missed it. Seven repairs in a row asked it to send that down. | A satellite that is blamed a third time in a row, and has been silent since the first, is done without. |

## Seven plans for one fault

Three of 126,500 seeds broke the swarm's bound on repairs. They looked alike, and had four causes. In each, a repair knew less than
ground control did.

| seed | what happened | the rule now | new plans, before and after |
|---|---|---|---|
| 21231914 | A frozen satellite was avoided by the third repair, and the next search for a sooner plan went back to it. | It is avoided by every plan of the job until it is heard from. | 7 or more, 3 |
| 21242253 | A blackout of one second broke a pass of ten minutes. The satellite held the data, so it was not avoided, and repairs and their commands were routed over that pass. | Searches see the contact plan without the contacts that are known to have broken. | 7 or more, 2 |
| 21244353 | Other jobs' stranded pieces filled the aggregator, where the ledger showed room. The merge was placed there again and again. | A satellite that has dropped a step is avoided while its own report shows no room for it. | 7 or more, 3 with the next |
| the same | Each repair then took the inputs from another relay's trail, which those tight stores had shed. | Once a relay has lacked its copy, the job counts on no trail. | |

The third seed passed as soon as the second was mended, since other routes left no piece stranded. With that fix taken out again, our
first rule for full stores changed nothing: it held for one repair, that repair broke on a trail, and the next went back. Making it last
left six plans, just within the bound, and only then did we see the trails. `ground/jobs/precautions.py` has three of the rules.

A satellite whose contact has broken still gets no new work until that contact's end, since its other contacts may have broken unreported.
We did not measure doing without that.

## The design as of 8 January 2027

A station that is only busy has not failed. While its loop is held up, a thread repeats its last heartbeat for up to five seconds of wall time
(`ground/network/stand_in.py`), so its lag causes no election and no new copies. A station that is killed, paused or cut off is missed after one second.

Nothing in orbit sends heartbeats. A node is *suspected* when a contact with it carries nothing, and is *down* when two
witnesses agree, one of which had another contact that worked. A witness that misses everyone is blamed itself
(`ground/estimation/failure_detector.py`). Operators see one incident for each fault.

One table for each job says who holds each piece, by the nodes' latest reports (`ground/estimation/holders.py`). Ground control walks through
the plan with it, and finds where the data will be and where the plan *breaks* (`timetable.py`). The nodes to blame follow from
those breaks (`blame.py`). It plans again what is left of a job when:

1. the product would come late, or never, because something is lost or a piece will miss a contact;
2. a saved output is down to one holder;
3. an operator has announced an outage of a node that the plan needs;
4. a capture was too cloudy; or
5. after a repair, a lost node or output has come back or a step has begun early, and a clearly sooner plan exists.

An exchange may also move it. No repair or command is routed over a contact that is known to have broken, and no
repair repeats a guess that has broken an earlier one (`ground/jobs/precautions.py`).

A large loss can overcommit the fleet. Repairs that keep their jobs on time then go first. A job that will be late anyway is
*parked* until the backlog has fallen, which is logged as `parked`, or is failed at once if it could not be delivered within four hours of its deadline.

The holder of a piece that misses a contact finds it another route by itself, and on the way to the ground that needs no new plan.
A step runs again only if no copy of its output is left. It then gets a new attempt, and so does every step after it, so a product
never mixes two attempts of one step.

```mermaid
stateDiagram-v2
    [*] --> Evaluating: started, commands sent
    [*] --> Draining: a new leader finds it ended
    Evaluating --> Following: the plan holds
    Following --> Evaluating: telemetry or timer
    Following --> SavingPlan: moved in an exchange
    Evaluating --> SavingStatus: it has progressed
    SavingStatus --> Evaluating
    Evaluating --> Planning: it needs a new plan
    Planning --> SavingPlan: committed
    Planning --> Evaluating: none found
    SavingPlan --> Evaluating: commands sent
    Evaluating --> Collecting: the product is on the ground
    Collecting --> Evaluating: a station's report or timer
    Evaluating --> SavingEnd: delivered, cancelled or failed
    SavingEnd --> Draining: satellites may still follow the plan
    SavingEnd --> Closed
    Draining --> Closed
    Closed --> [*]
```

*Evaluating* is a choice made within one event, and not a state in which a controller waits. `TRANSITIONS` lists, for each
state, the events that it acts on and where they can lead. An event that cannot happen in a state raises an error.

While it is *Collecting*, a second table follows the product's way to its two sites (`ground/jobs/collection.py`). If no site gains a piece, the
delivery goes from *gaining* to *stuck*, when further sites are asked to take it. It then becomes *unread* and at last *stranded*, when a repair
may bring it down again elsewhere. Any gain starts that over.

Commands and telemetry are whole states and not changes: all that one job wants of a satellite, and all that the satellite
has of the job. So they can be lost, repeated or overtaken. A command that is not answered in time is sent again.

A satellite keeps its commands in memory only. When it starts, it refuses every attempt that was planned before then, since
it may have run that attempt already, and it reports what it finds on its disk. That one rule covers a reboot, an empty disk
and an old one.
