# Ten times Kestrel on real processes

The target is a whole day of 90,000 jobs on 4,800 satellites and 140 stations at speed 30, with 5% churn, checked. At its peak that is 44 jobs a
wall second. An [earlier try](many-machines.md#4800-satellites-at-their-peak) collapsed at speed 15, and we never learned what gave way first.

## Three times Kestrel on one machine

At `b885ac34`, the two peak hours of a day of 27,000 jobs, asked for speed 60, on 32 cores that other work shared.

- **It could not start.** The supervisor holds a socket for each node's port, so the fork server's channel had a descriptor past 1,024, which
  `select` refuses. No test had run so many nodes from one `run`.
- With that mended it ran at about speed 45 until the machine was full. The 1,440 satellites took 6.9 cores, the planners 2.2, the five API
  processes 0.8, the four shards 0.7 and the sequencer 0.6.
- The sequencer's profile was flat: 15% in writing to sockets, 10% in decoding, and 4% in committing plans.
- Once the machine was full, the sequencer's site missed its own passes, and a fifth of each site's time went on reporting its holdings again. We stopped it there.

## The question for many machines

By those figures ten times Kestrel needs more than 32 cores and 80 GB at its peak, and on one machine the clock slows for whatever is short, which hides the
cause. So: **when every kind of process has cores enough and the clock cannot slow, which single process fills its core first, at speeds 15 and 30, and does the
fleet recover from losing a tenth of its satellites and then its sequencer?** Ten machines of satellites make that tenth one machine.

## What gave way, in order

The machines were virtual, on AMD EPYC, and their traffic ran through tunnels that use their own cores. Their speeds differed by up to twice, and other tenants
sometimes took half of a machine's cores, so every figure is rough. Each run played the three peak hours of seed 0 (15,463 jobs, 5% churn) at speed 15, which is 22 jobs a
second, with TLS and `--sync-events`. The steps are at the top of `benchmarks/many_machines.py`.

**Run 1, at `b885ac34`: the satellites' machines, and then the clients.** With 480 satellites on 4 cores, a machine used 1.5 cores before it had any jobs.
A fleet of this size opens 600 contacts a wall second at speed 15, each with a TLS handshake, and all on a grid of ten mission seconds. Those bursts made satellites miss
contacts, and ground control called 1,067 sound satellites down in 45 minutes. The repairs delayed admission past the played clients' 2 s. Each try that
they gave up cost a handshake and a plan, and soon the clients' one core did nothing else: 644 jobs were answered in all. This is probably what the earlier collapse was too.

- A fifth of a satellite's samples were in connecting, which looked the peer's name up each time. It now remembers the address. We did not measure that gain by itself.
- The played clients now keep at most 128 connections to a site, and wait longer at each try.
- We gave each machine of satellites 8 cores. A real satellite makes one handshake a minute, so we did not make them cheaper.

**Run 2, at `88c4879f` with those changes: the sequencer.** It had shards at the other sites, and two hosts that only plan. For 50 mission minutes it kept up, with
admission in 2 to 19 mission seconds at the mean. The sequencer's process used 0.77 of a core, or 35 ms a job, and each shard 0.12. Then the sequencer fell behind, and
**nothing was delivered again** in the 85 minutes that we let it run. No data was lost.

- By our reading: a site's confirmation of a product counts only for half a second, and all of them passed through the sequencer's queue. They now go straight to the job's shard.
- Nothing limited planning but the number of planners. Late commands broke plans, and their repairs kept the sequencer behind. `sequencer/throttle.py` now halves the plans made at once while reports wait.
- We had already scheduled the power cuts of 480 satellites and of the sequencer's machine, and they struck this overloaded fleet. Four leaders in a row were deposed before they had served, and the fifth held on after 80 s.

**Run 3, at `53f05be5` with the throttle: a host that never started, and a slow site.** One machine of satellites hung while it fetched the contact plan, so a tenth of the fleet was
missing from the start. Other tenants took up to 4.7 of one site's 8 cores. Deliveries now went on in overload, but admission fell to a fifth of the demand, and sequencers twice lost their
term with no fault of their own. We stopped it after 70 mission minutes.

- The hang fits a cancellation that `asyncio.wait_for` lost, which a test then reproduced. We gave the machine back before we had its stack. That function is now banned.
- The changes of leader have [their own page](bugs/change-of-leader-at-ten-times.md).
- The throttle was wrong. It halved planning once telemetry had waited half a second, but the inbox lets telemetry wait for two on purpose. So it stayed at two plans for good.

**Run 4, at `71895f6a`: the mass failure.** The sequencer used 0.62 of a core, or 28 ms a job, and was already a few mission minutes behind from minute 52. At minute 70 the 480 satellites lost power,
and at minute 75 the sequencer's machine. There was one election, and deliveries went on. But admission paused for 12 s and then for 10, and 25 mission minutes later it was still at a sixth of the demand.
Then the new sequencer lost its term. A quarter of its time had gone on the review of crowded stores, which did not rest. It now does. We stopped the run, so it was not checked.

**Run 5, the same with that fix, no power cuts and no `--sync-events`: played to its end.**

| | |
|---|---|
| jobs; delivered; refused; late or failed | 15,463; 15,259; 204; 0 |
| wait, p50 and p95; p95 of urgent jobs | 37.0 and 82.9 min; 63.0 |
| p95 of the delivered jobs, from when ground control first knew of each | 64.7 min |
| admission at the mean, in the first 100 minutes; at minute 130 | 4 to 20 mission seconds; 256 |
| CPU; memory | 42,600 s; 143 GB |
| a machine of 480 satellites | 1.6 to 2.1 cores, 10 GB |
| overruns, nearly all on satellites | 30,060 |
| `merge`; `check`, on 8 cores | 131 s; 126 s |

The sequencer filled its core after two hours, and admitted about half of the demand until the peak was over. Kestrel was not played on the same map, so we cannot say how much of the wait is the map's.

**The check failed, in two ways.**

- It found 17 products at only one site when they were delivered. In the two that we read, both sites' copies were dated 10 ms of wall time after the delivery that they had caused, by other hosts' clocks.
  The check's allowance for clocks was used up whenever a client had waited before ground control knew of its job. With the contract's 2 s counted from the delivery, all five promises hold.
- One site, whose machine was starved, stored 13 pieces up to 140 mission seconds after their sender had let them go, where 62 are allowed. They were surplus copies. **That is not fixed.**

**Run 6, at `393689e6`, with `--sync-events` and two hours of arrivals: stuck again.** The sequencer lost its term at minute 51, before any power cut, and we do not know why. Its successor admitted under a tenth of the demand for the 40 minutes
until we stopped it, though the live jobs fell from 2,600 to 1,800. Of its loop's wall time, 18% went on syncing the event log, 22% on being a station, which includes a third of those syncs, and 10% on conflicts with unsaved plans.

**Run 7, the same at speed 8: the mass failure with room to spare.** Admission took 1 to 2 mission seconds, yet the sequencer still used 0.52 of a core. So much of its cost does not follow the speed.
It bore the loss of the 480 satellites, and went on admitting all jobs. Its own machine lost power five mission minutes later. The successor was elected after 8 s, and admission paused for 13.6 s.
**It did not catch up while jobs arrived.** Admission fell to a third of the demand, and then to nearly nothing, while deliveries went on. An hour after the fault, 2,600 of 10,219 jobs had no answer, and none had failed.
Admission was just rising again, 20 mission minutes after the last arrival, when we stopped the run, unchecked. The profile was as flat as in run 6.

## Where that left it

Speed 15 is about the limit without a mass failure. No successor of a sequencer has yet worked off its backlog at this size, and a whole day was not played.
The sequencer's loop is the limit, and no one function is. By the profiles, these would come next:

1. Give the sequencer a process of its own. A site that does not lead already uses 0.2 to 0.45 of a core as a station, a depot of products and an entry for clients.
2. Sync its event log once in a turn, and not for each event: 17% with `--sync-events`.
3. Keep the unsaved reservations as one array, which `may_need_unsaved` now unpacks at each call: 10 to 14% in overload.
4. Pass a repair's request from shard to planner unread: most of the 8 to 22% that goes on decoding and encoding.

We do not know why a successor does worse than a first sequencer. One difference is that products avoid the first site, which led at first in every run.

## The question for a leaner sequencer

One machine cannot hold this fleet's peak, and its clock would slow where these machines' cannot. **With those steps taken, does a successor now work off the backlog of the same mass failure, and does the check then hold?**

[What was changed](an-overloaded-sequencer.md) has its own page. Each run played two peak hours (10,219 jobs, 5% churn) at speed 15 on 20 machines, with `--sync-events`.
In each, 480 satellites lost power, and the sequencer's machine five mission minutes later. Both were started again after 20 mission minutes.

| run | commit | power cut at minute | delivered; refused; late; failed | p50, p95, min | longest pause of admission | check |
|---|---|--:|---|---|--:|---|
| 8 | `ca8a7e62` | 178 | 10,132; 87; 0; 0 | 35.1, 74.6 | 2.4 s | held |
| 9 | `39978420` | 69 | stopped with a quarter answered at minute 93 | | | not run |
| 10 | `39978420` | 70 | 10,184; 35; 3; 0 | 50.5, 119.1 | 17.7 s | held |

**Run 8 tested no mass failure under load,** since we cut the power too late, after the last arrival. It is the first run of this size that passed the whole check.

**Run 9 collapsed before its power cut.** One machine of satellites had ten times the overruns of the others from the start, and ground control called hundreds of sound satellites down.
Admission fell to an eighth of the demand. After the cut there were at least four elections, and some shards filled their cores. So one slow machine can still overload this fleet.

**Run 10 repeated it with that machine only planning.** The successor admitted nearly the whole demand in minutes 80 to 90. Then the lost machines came back, and it fell behind:
next to nothing was admitted from minute 110 to 150, and there were two more elections with no fault. The last job was answered by minute 190, over an hour after it had arrived.
So a mass failure has now been played to its end with nothing lost, but the targets of 5 s and 30 minutes are missed, and the backlog went only once arrivals had stopped.

## A whole day, simulated

`python -m benchmarks scale run OUT --times 10 --hours 24 --cores 14` at `b34e4619` took 129 minutes, 35,900 s of CPU and 32.6 GB, on 32 cores with a load of 10 to 115. The check held.
Of 90,000 jobs, 88,824 were delivered, 1,176 refused, 5 late and none failed. p50 was 30.0 minutes and p95 66.0. Kestrel was not played on the same map.
In one profile at the peak, the process that simulates ground control waited for the others for about 40% of its time.
