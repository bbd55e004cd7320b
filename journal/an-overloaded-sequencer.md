# An overloaded sequencer catches up

## The problem

At [ten times Kestrel](ten-times-on-real-processes.md), no successor of a sequencer had worked off its backlog, even at speed 8. Its profile was flat, and half of its cost did not follow the speed.

## A cheap way to show it

We took the scenario of `benchmarks mass_failure` on Kestrel at speed 15, and charged each station twelve times as much for each message. A tenth of the satellites lost power
at minute 50, and the leader five minutes later. Another 436 jobs arrived in the 50 minutes after the first fault, and the run was stopped 50 minutes after that.
Each row is one run of seed 1, which was not checked.

| design | jobs answered | wait for an answer, p50 and p95 | telemetry waited, at most | elections after the fault |
|---|--:|--:|--:|--:|
| as before, but [delivering on old confirmations](bugs/confirmations-were-never-fresh.md) | 98 | | 164 s, and growing | 2 |
| sites turn tries away, and the throttle counts the streams | 436 | 1.6 and 12.7 min | 53 s | 1 |
| and reports of spares are repeated by mission time | 436 | 0.2 and 3.0 min | 2.5 s | 1 |

The waits of telemetry are wall times, sampled every ten mission minutes. At sixteen times the cost, both designs still answered all 436 with one election, but only after the arrivals had stopped.
The median wait was 38 minutes with the second design, and 55 with the third. We do not know why the third did worse there.

## What fed the overload

**Clients that try again.** Each try cost the sequencer three messages or more, even if it was turned away at once. The tries grew with the backlog, from 90 to over 5,000 in ten minutes, until the
sequencer did little else. So a site now turns tries away by itself once a leader that is behind has left one undecided (`service/gate.py`). Each decided try lets two more through.
The site remembers when it first turned a job away, so a client that does not say how long it has waited still gets a plan that meets its real deadline.

**Turns that were lent.** A repair that waited a quarter of a second for its shard lent its turn at the planners to another, since that shard might be frozen. But the reply is as late when it lies unread at the sequencer,
and the throttle then limited nothing. No turn is lent now while the streams lag, and the throttle counts that lag. We found this by reading, and did not measure it by itself.

**Reports of spares.** A station repeated its report on each job every two wall seconds, through the sequencer. After a mass failure many jobs have spares at stations until they end. With the tries gone, stations' reports were the
commonest message: 2,541 in ten minutes, against 672 before the fault. A report of nothing but spares is now repeated every 240 mission seconds, as it always was at speed 120, and that span had 1,127.
The price is that at a low speed, the spares of a lost station count for up to ten mission minutes.

**Products at the leader.** Products avoided the first site, and not the one that led. In a real successor's profile, taking and shelving pieces had a tenth of the samples. New products now avoid the leader, and their deliveries name their sites.
Making the leader part of every product's order instead would have moved much of the archive at each election. The gain has not been measured.

## Cheaper work

These follow the profiles of real successors. Their gains have not been measured one by one.

| work | share of the loop | change |
|---|--:|---|
| syncing each event, with `--sync-events` | 17% | The events of a turn share one sync. Messages, commits and bundles wait for it, and so does the deletion of a piece. |
| conflicts with unsaved plans | 10 to 14% | Their rows stay unpacked, and a plan that waits looks again only after a write has been queued. |
| summing what a restarted satellite has reserved | 3% | The sums are kept. |

## What limits twenty times

- The simulation charges by kind of message, and its clients try again sooner than played ones. Tries were a small part of the real profiles, so only many machines can show that a real successor catches up.
- Decoding the shards' messages takes 5 to 7%, and a repair's request is still decoded and encoded again on its way to a planner.
- An admission takes five round trips on its shard's stream, in order with all else, and its site waits four seconds.
- All telemetry, every command and each station's four heartbeats a second pass through the one loop. Telemetry would have to go straight to the shards.
- Taking office is as slow as [before](bugs/change-of-leader-at-ten-times.md).
