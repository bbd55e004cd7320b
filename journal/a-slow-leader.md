# A leader that falls behind

**The problem.** Two real Kestrel days were run side by side on a host that already had more work than cores. Both were
fine until the day's peak, and then collapsed. In the one with churn, missed looks went from 20 an hour to 2,400, and
first plans and repairs together from 870 an hour to 1,900. The simulation had shown nothing, since its leader is
never slow.

**Why.** A plan assumed that its orders would leave 40 ms after it was asked for. They leave after the commit, and
repairs were committed one after another, so that none could overtake one whose slots it had taken. Once the leader's
loop lagged, that queue grew, orders missed their contacts, looks were missed, and each missed look was another repair
in the queue. Slowing the clock did not end it.

**What was done**, both at once:

- Writes that gather during one commit go together in the next. That keeps their order with no queue to speak of.
- A plan starts from as far ahead as the slowest recent plan took to get its orders out, fading by half every 3 s.
  A slow leader now costs every job some seconds, and not some jobs their looks.

The same two runs on a host that was busier still (a load average of 100, against 76) had 33 and 62 missed looks in
hours 10 to 12, where they had had 121 and 2,695. The second was stopped there, and the two hosts' loads were not
controlled, so this shows that the collapse is gone and not how much each change gives.

## Keeping speed

The main job reached 114.4 of its 120, and a figure counts only from 114. All runs below are of the reference day around
its peak, on 32 cores that other work kept busy, and the load average is the whole host's. Each is a single run.

**Where the time went.** At the peak, with churn, at a load average of 24, the leader's loop ran for 57% of the time and
waited for a processor for 14%. Of the samples in which it was not idle, repairs and reviews had 26%, syncs 7%, and gRPC
about 8%. We had expected HTTP and etcd's links to matter, and they had 2% each. Whenever the clock was slowed it was for
the leader alone, whose bursts made a timer 42 ms late in most half seconds while half of its loop was idle.

**What was done.**

- etcd, gRPC and HTTP went to the porter (`status-reads.md`).
- The usual leader keeps no products while two other sites are up. Its syncs fell from 10% of its samples to 3%.
- A site asks for a niceness of -10, for its session too. Switched on and off eight times in one run at a load average of
  57, the leader waited 0.33 s for each second that it ran, in place of 1.41. That takes a privilege. Shorter time slices
  take none, and did nothing for it (1.44). Planner workers no longer take the processor from whoever wakes them.
- A station's lag slows the clock only beyond `ground_tolerance_s`, and the planners' queue only once a job has waited
  120 s in it. Before, a moment with all workers busy counted. A slowed clock comes back ever faster.
- SQLite's pages are 1 KB. At speed 120 the fleet wrote 113 MB/s, and at 300 syncs took 40 ms after a second at
  290 MB/s. A commit of a 2.5 KB piece now writes 14 KB in place of 36, and the highest sample at 300 was 177 MB/s.

The leader's loop now runs for 35 to 40% of the time at that peak. Six runs with churn that had all 32 cores, at load
averages of 33 to 87, all reached 120. To stand for a small host, the fleet was confined to 12 cores that it
shared with the other work:

| 1.5 hours with churn, asked for 120 | load average | reached | slowest 10 s | p95 wait |
|---|--:|--:|--:|--:|
| before | 32 to 73 | 112 | 85 | 88.7 min |
| after, without the niceness, with the queue's limit at 30 s | 38 to 52 | 118 | 104 | 82.9 min |
| after, with the limit at 30 s | 57 to 70 | 116 | 90 | 87.8 min |
| after | 37 to 65 | 119 | 103 | 82.2 min |

The guards were cut between the first row and the rest, so the waits do not compare.

**Speed 300 is not reached** on this host. Hours 13 to 16, without faults:

| | load average | reached | p95 wait | late |
|---|--:|--:|--:|--:|
| before | 31 to 40 | 243 | 80.1 min | 0 |
| only the niceness and the tolerance, blind to the queue | 25 to 53 | 299 | 164.9 min | 34 |
| with the porter, and the queue watched | 45 to 66 | 181 | 111.0 min | 0 |
| with small pages, the faster return, and guards that grow with the speed | 47 to 66 | 287 | 84.2 min | 0 |
| the same, a few commits later | 38 to 63 | 250 | 95.3 min | 0 |

The second row is the warning: no timer was late, and admission fell minutes behind. What is left is that at 300 a job is
planned again about once even without faults, and reviewing and repairing take a third of the leader. We did not trace why.

**One run broke the contract**, at 300 with the old pages and a load average near 67. Hundreds of satellites stalled for
300 ms at once, and four pieces were logged as stored too long after their contact. Nothing gave up a piece whose
sync took longer than the quarter of a second that the contract allows. Now the store reads the clock once after the sync,
and either dates `stored` by that reading or deletes the piece and refuses it. Past the end of a contact it allows only 10 s,
since the check goes by the speed that the whole run achieved.

To try it, the small fleet ran 60 jobs at 300, with 0.6 s added to one in 43 of the syncs that had something to write. Before,
a piece was stored with no contact, and p95 was 69.9 min. After, every promise held, and p95 was 61.0 min. Each is one run.

## A lead time for each kind of request

The lead time was that of the slowest recent plan, for every job. With one search for the whole job, planning times spread much more. On real
processes and a busy host, first plans took 40 / 205 / 628 ms at p50 / p90 / p99, and repairs 105 / 472 / 952. Replaying those times through
the old rule gave a median lead of 128 s at speed 120, all of which is latency. One plan of 9 s, in which a kernel was compiled, had put it at its cap.

Now the time allowed for planning is the 90th percentile of the last 20 requests with the same priority and about as many steps, and a plan that
comes too late is made again with half as much more than it took. Saving keeps the old rule, since a slow write cannot be taken back, and a plan is
now also thrown away if the expected write would make it late. The other option was to route a late plan's commands again and keep the rest. It was
not built: a repair counts on when its satellites are told, so that would have served only first plans.

## Sites that deposed each other for ever

**The problem.** Twice the load had been played only in simulation, where it never jammed. On real processes, on a host with more work than cores,
it stopped for good at 17:54: 1,645 jobs under way, no delivery in the next three hours, and a new leader every ten minutes of mission time. All
five sites were at 90% of a core.

**Why.** A profile of the sites showed half of their time in forwarding pieces. Each change in who is up made every station read and send all that
it held, in one go. With a backlog that took over a second, so its own heartbeats stopped, and that was the next change. A new leader likewise
rebuilt all its jobs in one go, and reviewed in one go all that depended on a silent station. Two more things kept it so:

- A site's confirmation of a product counts for half a second, and every job that lacked one asked again each half second. With a thousand
  jobs asking, no answer was fresh.
- The clock was not slowed. The governor counted the half seconds in which a node reported a lag, and a stall of three seconds reports once.

**What was done.** Work that grows with the number of jobs goes four jobs to a turn of the loop, and a job that is queued twice is done once
(`ground/turns.py`). Jobs take turns to ask for confirmations, a hundred a second at most. A lag counts for all the rounds that it spanned.
We did not lengthen the heartbeats' timeout, which would have moved the collapse to a larger backlog and made every real failover slower.

With that, the whole double day ran under one leader. But that only showed that the first stall had not come. So we forced one: the three hours from
13:00 of that day at speed 70, with the leader paused for ten minutes, and then three of the five sites down for half an hour. **It still never
recovered.** After a first 430 deliveries there was none in three hours, under six leaders. Each station repeated its report on each product every two
seconds of wall time, which no slower clock relieves. With 1,600 products waiting, the leader read them later than they stayed fresh.

| rule | why |
|---|---|
| A station repeats at most 20 reports a second, and says in each when the next is due | the load no longer grows with the backlog |
| A product that two sites have is confirmed again, and not forwarded again | forwarding was a fifth of a site's time |
| Reports wait in a queue that gets 10 ms of each turn, stations' before satellites' (`runtime/node/inbox.py`) | heartbeats and calls no longer wait behind a new leader's flood of answers |
| A report that has waited long in that queue slows the clock | a queue makes no timer late, so the governor had not seen it |

We made the four together, so we do not know what each gives. The same run then had one election for each fault. It worked off a backlog of 1,900 jobs in an hour and a half,
with the clock slowed, on a host with a load average of 50 to 65. Each is one run.
