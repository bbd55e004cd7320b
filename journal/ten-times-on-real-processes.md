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
