# Late is not lost

## The problem

After a short trouble, [the satellites' hosts stayed overloaded](bugs/the-satellites-stayed-overloaded.md). A cluster cannot slow its clock, and the answer to a failure cost over twenty times the calm traffic.

Unless it says otherwise, each figure here is from one run of this set-up. Eighty satellites share one core at speed 40, in a cluster on loopback, and the stations have three other cores.
Their *load* is the jobs of Kestrel's day for each satellite, times 1.75 unless another factor is given. After a minute, either busy neighbours leave them 0.3 of the core for 40 s (27 mission minutes),
or there are *kills*: a quarter of the satellites for 10 s, then all control sites for 20 s, then that quarter again. The fleet is then watched for two mission hours.
The machine was shared, and the calm use of equal runs varied from 0.43 to 0.58 cores.

## The design

| rule | where | what it replaces |
|---|---|---|
| A host with three stalls in ten minutes waits up to 240 s longer for a contact or an acknowledgement, in its radio and in its routing. | `dtn/patience.py` | 15, 20 and 60 s, whatever the host's state |
| Any host lets a slow caller finish its handshake, and then waits as long for that peer's acknowledgements. | `runtime/radio/` | hanging up after 20 s |
| A repair's blame keeps copies from being deleted, and makes none. Its command says which blamed nodes are down or have restarted, and only those make spares. | `dtn/second_copies.py` | one table for blame and loss |
| A shard sends a satellite one *bulletin* for all its jobs: at most one a minute for losses, and one in 450 s for sightings. | `ground/shard/bulletins.py` | a message for each job and holder |
| Commands and reminders back off. While the fleet is too slow, no command gets a second copy, and an answer has 900 s longer. | `ground/jobs/commands.py`, `satellite/assignment.py` | repeats at a fixed rate |
| A slow satellite sends telemetry once in 240 s, and one with many overruns once in 120 s, by the route with the fewest relays. | `satellite/slowness.py` | a message for each event |
| The bundles that miss one contact share one search for each destination. | `dtn/forwarding.py` | a search for each bundle |
| In a cluster, a satellite is slow after five minutes of it. Anywhere it is well after five minutes without. | `satellite/slowness.py` | twenty minutes each way |
| In a cluster, plans take turns from when the hosts are slow: a trickle of repairs, and afterwards a rate that follows the overruns, with repairs first and the oldest new jobs next. | `ground/sequencer/booking/throttle.py` | unlimited repairs, and admission that is either shut or open |

### What keeps promise 2

- No rule for deleting a copy, or for calling an output saved, has changed. Blame counts there as it did.
- Every stated loss still makes spares: a verdict, a restart, a corrupt piece, the holder's own failed contact, and silence for as long as before. No spare waits for a turn, or for a host to keep up.
- Patience ends at once if a call is refused, and 20 s before the contact ends at the latest. So a contact that never comes up is still reported.
- A repair's first request for a turn is answered at once, so that its job tells its holders of the loss before it waits. A job that waits for a plan now tells them of further losses too, which it did not before.

Three things can take longer. A host that runs late notices a peer that is frozen or without power up to 240 s later. Word of a loss can wait a minute behind the last, and a slow witness's report four minutes.
And a holder that is really lost, but of which there is only a repair's blame, is replaced once the detector has its verdict, or after the usual silence.

## The options

These were tried first, each by itself or in pairs. None cured it, since cutting one loop gave its time to the others.

| option | result |
|---|---|
| Timeouts 16 times as long after two stalls | Missed contacts fell from about 100 in 10 s to 1, but use stayed at 0.96 cores. |
| No repair or repeated command while the fleet is too slow | Use fell to 0.84. Admission then opened at once, and the fleet collapsed for good. |
| Those two together | Use fell to 0.75, and the fleet collapsed again 20 minutes later. In the end it used 0.95, and delivered 0.8 jobs in 10 s, against 5.0 before. |
| Blame that casts doubt only on its own job's pieces | 0.96, with 3,000 to 4,000 spares in 20 minutes. It also weakens promise 2. |
| One search for each goal | Searches fell from 15,000 in 10 minutes to 8,000, and use stayed at 0.96. |
| Dropping a bundle after 2 reroutes, and not 12 | 9,000 searches, and 0.96. |
| No spares from a slow satellite | The hops of control bundles more than doubled, and use stayed at 0.96. |
| No questions from a slow satellite, with three of the above | 0.95. |
| Ignoring the misses of a witness that lags | No result. It was left out, since it would hide a real failure on a slow host. |

The whole was then built in steps. The rules on the satellites were never measured one by one.

| step | load | result |
|---|--:|---|
| All but the patience with slow callers. The rate of plans doubles in 40 minutes until hosts are slow. | 1.75 | It recovered within 13 minutes, but the waiting jobs then took it to 0.93 cores, with 20 repairs in 10 s. |
| The same, with slower growth while hosts have overruns | 2.75 | Ground control heard of only 4% of the satellites being slow, and made 340 repairs during the trouble. The fleet had not recovered two hours later. |
| With patience for slow callers, and a limit from when 5% are slow | 2.25 | Ground control knew within seven minutes, and made 21 repairs. The rate was halved at once, though, and the backlog lasted 110 minutes. |
| Halving only for a new trouble, and less telemetry | 2.25 | The rate grew to 320 plans an hour on hosts that bear about 200, and they were slow a second time. |
| **A rate that falls as soon as a fifth of the satellites have any overrun** | | Chosen. The figures are below. |

Not built: stopping repairs altogether, which would fail jobs on a fleet of which a part stays slow; and TLS resumption, which would give headroom but cuts no loop.

## Wrong guesses

- That a host's own stalls are enough to go by. The stations keep up, so they had no patience, and cut off the very satellites that had to say that they were slow.
- That slow hosts are the signal to stop growing. A plan's work comes up to an hour after it, so by then the overload is booked.
- That the limit could apply everywhere. Under `up` and `run` the clock slows, and a limit would only add to that after each hiccup.

## Measured

Each row compares the half minute before the trouble with the last minute, two mission hours after it. Deliveries are higher afterwards, since the jobs that waited are being served.

| | cores before, after | missed contacts in 10 s | deliveries in 10 s, before and after |
|---|---|--:|---|
| neighbours, at `08fb9c93` | 0.47, 0.97 | 86 | 5.3, 0.2 |
| neighbours, three runs | 0.53, 0.58; 0.45, 0.55; 0.49, 0.59 | 0; 0; 0 | 5.3, 12.3; 4.0, 12.8; 4.7, 11.0 |
| kills, at `08fb9c93` | 0.58, 0.97 | 93 | 5.3, 0.2 |
| kills, three runs | 0.44, 0.54; 0.48, 0.54; 0.45, 0.56 | 0; 0; 0 | 5.3, 10.1; 4.7, 9.8; 5.3, 9.6 |

The first of those runs with kills was played to its end, and all 219 jobs were delivered. The kills still overload the hosts for about 15 minutes, since a new leader has no limit until they say that they are slow.

### Where it breaks

These runs had the neighbours, and were played to their end. The satellites get at most 0.97 of the core, and use 0.22 with no jobs.

| load | calm use | use two hours later | admitted | failed | refused | the last waiting job was admitted |
|--:|--:|--:|--:|--:|--:|---|
| 2.5 | 0.55 | 0.68 | 312 | 0 | 0 | 2.1 hours after the trouble |
| 3.25 | 0.59 | 0.86 | 407 | 0 | 0 | 2.3 hours after it |
| 4.25 | 0.72 | 0.90 | 491 | 0 | 43 | only once no more came |
| 5.5 | 0.89 | 0.73, with most new jobs turned away | 456 | 0 | 234 | only once no more came |

So at a calm use of 70% the fleet no longer collapses, but it does not catch up either: it serves at about its earlier rate, and refuses the jobs that have waited for half of their deadline.
It has only a quarter of a core to spare, and near that limit plans break and cost repairs. Cheaper handshakes would give it more.

### What it costs the main job

Both are simulated, under 5% churn, and `overfly check` held on each. The main job was not played on real processes.

| | before | after |
|---|---|---|
| the whole day: p50 and p95 in minutes; refused, late, failed | 37.3, 63.1; 12, 0, 0, [at an earlier commit and with previews](results.md#whole-days-simulated) | 37.2, 63.1; 10, 0, 0 |
| its three busiest hours, by `benchmarks main_job --simulate`: p50, p90 and p95; refused | 43.1, 71.1, 94.9; 37 | 42.5, 70.1, 96.4; 37 |

The slice was played before the last changes to reminders and to word of losses. In a cluster, a trouble now makes new jobs wait for longer than it lasts: up to about an hour, after one of 27 minutes.

The swarm kept every promise on 340 new seeds of every family, and on 30 more in which a cluster's satellites all lagged for up to 50 minutes.

### By counts

In `tests/simulation/test_late_is_not_lost.py`, 24 satellites with 80 jobs stall for 100 s of every 120, for an hour and a half:

| | before | after |
|---|--:|--:|
| the most messages that one satellite sent, and obeyed | 132, 222 | 32, 47 |
| spares | 4,551 | 4 |
| repairs | 466 | 49 |
