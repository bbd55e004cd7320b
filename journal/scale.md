# Ten times Kestrel

The targets, at 4,800 satellites, 140 stations and ten times the jobs: a p95 wait no worse than Kestrel's, a median
plan at most twice Kestrel's, and a day's contact plan in under 5 min and 8 GB. **In the peak hour, the p95 is 58 min against
Kestrel's 88, and a median plan takes 1.4 times as long. A whole day has not been played to its end.** Those figures are
[of the joint search](#with-the-joint-search). The plot and the other sections are of the staged planner before it.

Later work is in [what grows with the fleet](what-grows-with-the-fleet.md), which also says what would limit twenty times.

![Waits and planning time at one, three and ten times Kestrel](../docs/images/scale.png)

```
python -m benchmarks scale run out/scale && python -m benchmarks scale plot out/scale docs/images/scale.png
python -m benchmarks.contact_plan examples/kestrel-x10.toml
```

## With the joint search

The day is that of seed 0, with 90,000 jobs at ten times and 9,000 on Kestrel, on one map and with 5% churn from hour 0.
Each pair of rows ran side by side on one virtual machine of 8 cores, once. Planning times are processor time, for first plans.
The code is `413666e` with the change of `0f86872`. The first pair also has that of `f09d84a`.

```
python -m benchmarks scale run out/peak --times 1 10 --hours 24 --part 13 14
python -m benchmarks scale run out/day --times 1 10 --hours 24
python -m benchmarks scale waits out/day/x10/record
```

| arrivals | fleet | jobs | wait p50 / p95 / p99, min | refused, late, failed | plan p50 / p99, ms | check |
|---|---|---|---|---|---|---|
| 13:00 to 14:00 alone | Kestrel | 519 | 44.5 / 88.4 / 118.0 | 4, 0, 0 | 38.9 / 1,346 | held |
| | x10 | 5,089 | 28.5 / 57.6 / 88.9 | 20, 0, 0 | 56.0 / 813 | held |
| the first 6 h of the day | Kestrel | 1,533 | 37.8 / 75.9 / 128.5 | 9 refused | | as below |
| | x10 | 14,726 | 22.1 / 36.5 / 49.1 | none refused | | not checked |
| the whole day | Kestrel | 9,000 | 44.8 / 98.3 / refused | 174, 1, 0 | 25.8 / 642 | held |
| | x10 | 90,000 | stopped in its eighth hour | | | |

**Not shown:** the whole day, and a peak that follows hours of load. The single hour begins on an empty fleet, which
flatters both sizes: within its whole day, Kestrel's p95 for that hour is 121 min. The hottest place gets 8% of the jobs and
fills up within the hour, so over a longer peak the p95 at ten times will be the wait there.

The day was stopped for want of time. Its first seven hours took 1,531 s, at 15 jobs a second at first and 9 in the end,
so all of it needs about three hours. The machine had 11 GB in use, and the record was 0.6 GB, after 20,000 jobs. We do not know
whether the check of a whole day fits in 32 GB.

### Two things that made it crawl

**Simulated plans conflicted.** At first a job cost about a second of planning. We blamed the search, wrongly: on paper the
same jobs took 46 ms. The simulator gave a plan 2.5 s for each capture, which at 1.4 jobs a second keeps dozens under
way, and most of those over a popular place conflicted. The modelled time now shrinks as a fleet grows beyond Kestrel, to 4.2 s at ten
times. That also takes some seconds off each wait there. In the first ten minutes of a peak:

| modelled time | routine jobs | plans for them | most for one job | their CPU, s |
|---|---|---|---|---|
| 2.5 s a capture | 791 | 1,712 | 29 | 129 |
| **4.2 s** | 797 | 951 | 7 | 57 |

**A thorough search covered the whole fleet.** After 40 minutes of the peak, the first tier finds nothing for a part of the
hottest place's jobs, and later for a third of them. Each of those took the second tier from 4 to 25 s. That place's jobs alone, on paper:

| the second tier's effort, and the nodes that it searches | such a plan, s | |
|---|---|---|
| as on Kestrel; all | 4 to 25 | refused 7 of the first 493 jobs |
| a fifth; all | 1.3 to 2.7 | |
| a tenth; all | 0.5 to 1.4 | more often finds no plan at all |
| a fifth; 250 | 0.2 to 0.4 | |
| **a fifth; 500** | 0.3 to 0.7 | refused 12 of the first 500 jobs, and 170 of 1,250 |

The ranges are of means over up to 25 jobs. We kept 500 because it changes nothing at Kestrel's size or below. **It has a price:** a
few more refusals, where a place is full. The limit on nodes holds only for the new tiles of one scene. A repair or a job of
several scenes may have inputs anywhere, so it still searches the whole fleet.

## The figures of the staged planner

`overfly simulate` with 5% churn, faults at their full length, and then `overfly check`. One seed and one run each, on a
host that was mostly busy with other work, so planning times are processor time and good to about a tenth.

| arrivals | fleet | jobs | wait p50 / p95 / p99, min | refused, late | plan p50 / p99, ms | CPU, s | check |
|---|---|---|---|---|---|---|---|
| 3 h | Kestrel | 1,125 | 41.8 / 104.9 / 168.4 | 5, 4 | 11.4 / 108 | 134 | held |
| 3 h | x3 | 3,375 | 32.8 / 76.1 / 158.8 | 18, 0 | 13.6 / 242 | 402 | held |
| 3 h | x10 | 11,250 | 29.2 / 70.5 / 109.2 | 0, 0 | 18.8 / 405 | 1,870 | held |
| 3 h, before | Kestrel | 1,125 | 45.9 / 109.2 / 200.0 | 5, 7 | 11.0 / 117 | 139 | held |
| 3 h, before | x10 | 11,250 | 31.1 / 75.3 / 117.2 | 0, 0 | 27.6 / 491 | 2,561 | held |
| 1 h | Kestrel | 375 | 40.6 / 84.2 / 115.5 | 0, 0 | 9.6 / 129 | 42 | held |
| 1 h | x10 | 3,750 | 27.8 / 63.9 / 85.0 | 0, 0 | 18.1 / 91 | 609 | held |
| 1 h, before | Kestrel | 375 | 40.6 / 84.8 / 111.2 | 0, 0 | 11.1 / 152 | 39 | held |
| 1 h, before | x10 | 3,750 | 28.1 / 64.0 / 83.3 | 0, 0 | 26.2 / 146 | 808 | held |

The plot shows the first three rows, which are of `bf25a31`. The host grew quiet during them, so Kestrel was run twice
more beside the rest of the ten-times run: 11.1 and 11.3 ms. The one-hour runs are of `c1e1530`, with the longer guards
and not yet all of the changes below, and their ratio is 1.9. "Before" is with the searches of `9f90862`. The shorter
waits in the three-hour runs are not due to the changes on this page. No job failed in any run.

All sizes share one map of demand, in which the hottest place gets 8% of the jobs. The map of this seed is harder than the
reference day's, so compare the rows only with each other.

A day's contact plan at ten times takes 209 s and 535 MB, for 1.18 million crosslinks and 197,000 passes.
This page predates `slots.md`, with which it takes 235 s and 1.2 GB. At `34b49e4`, one hour of arrivals had waits of 35.0 / 71.0 / 115.9 min
on Kestrel and 23.9 / 50.0 / 66.7 at ten times. The median plan took 11.6 and 28.0 ms, and 13.2 and 20.1 in a repeat on the same virtual
machine. So the target of twice was missed once and met once.

### Again, on one quiet machine

At `5379c6f`, one run after another on a virtual machine of 8 cores that did nothing else.

| arrivals | fleet | jobs | wait p50 / p95 / p99, min | refused, late | plan p50 / p99, ms | CPU, s | check |
|---|---|---|---|---|---|---|---|
| 1 h | Kestrel | 375 | 37.8 / 79.5 / 102.4 | 0, 0 | 11.9 / 162 | 98 | held |
| 1 h | x3 | 1,125 | 30.4 / 58.1 / 72.7 | 0, 0 | 14.3 / 115 | 149 | held |
| 1 h | x10 | 3,750 | 26.5 / 60.4 / 76.8 | 0, 0 | 19.6 / 107 | 740 | held |
| 3 h | Kestrel | 1,125 | 42.8 / 101.9 / 169.3 | 6, 4 | 14.0 / 143 | 139 | held |
| 3 h | x3 | 3,375 | 32.7 / 74.8 / 164.9 | 22, 1 | 14.6 / 552 | 504 | held |

A median plan at ten times took 1.6 times Kestrel's. No job failed. The first row's CPU includes compiling the kernels.
Three hours at ten times was stopped at 2:46 for want of time, unchecked.

## What grew with the fleet

| | Kestrel: before, after | x10: before, after | how |
|---|---|---|---|
| a way up to one satellite | 129, 34 µs | 1,323, 52 µs | mark the satellite's cone backward, and search only that |
| a way up to all | 311, 147 µs | 3,285, 1,725 µs | a heap in arrays, without stale entries; still linear |
| a way down | 14, 13 µs | 17, 19 µs | nothing: stations grow with the fleet, so one is always as near |
| a median plan, on paper | 14.3, 10.3 ms | 71 (with 14 stations), 21 to 23 ms | below |

- **A plan.** Each search cleared an array of the whole fleet, and the survey filled two for every slot. Now a search
  undoes only what it reached, and the survey has rows only for those nodes. A scene's survey stops at 96 nodes. Looks
  are worked out for a few minutes, and further only while a later one could still win, as over a hot place. Prices are
  worked out for the satellites that are asked about, from tallies that the ledger keeps.
- **The leader.** A node that went down was looked up in every live job; now there is an index. Silent stations were
  found by asking about each; now they are the head of a list. The list of nodes that are down goes to control sites alone.
- **Planner workers.** Four plans at once, at the simulation's 3 s each, is 1.3 a second, and ten times Kestrel needs
  1.04 for new jobs alone. There is now a worker for each 150 satellites, as far as there are cores.
- **The simulation.** It plans in up to four other processes. A plan is collected at a fixed virtual time and depends only on
  the request and the ledger, so the record is the same byte for byte.
  On the reference day with churn that takes 390 of 1,006 s of CPU off the main process. The day still took 771 s on a busy
  host, so five minutes needs the cores themselves to cost half as much.

| nodes surveyed, slack | x10, 24 min of arrivals: p95 wait, median plan | Kestrel, reference hours 10 to 15 |
|---|---|---|
| 600, 900 s (before) | | 61.6 min, 14.3 ms |
| 128, 900 s | 46.3 min, 26.2 ms | 61.6 min, 10.8 ms (with the old heap) |
| 80, 900 s | 46.8 min, 23.0 ms | 62.1 min, 10.3 ms |
| 128, 500 s | 45.5 min, 23.1 ms | |
| 80, 500 s | 45.2 min, 21.2 ms | |

96 nodes were kept at first, with a slack that falls from 900 s at Kestrel to 510 s at ten times.

Wrong guesses: the ways down looked like a third of the cost, but only because that fleet had kept 14 stations. Reading
a node's contacts 150 s ahead and not 600 made the search a fifth slower. Skipping time in which a satellite is far from
a target gained between nothing and a fifth.

## From 2.5 times to under twice

A median plan at ten times was timed by its parts. Of its 14 ms more than Kestrel's, the survey had 3.5, the way up to all
satellites 3.2, and looks 2.5. Counting showed what ailed the survey. A search *settled* 96 nodes, but read each one's
contacts for an hour and a half ahead, and in a dense fleet nearly every one of those leads to a new node. So a survey
kept 1,900 nodes, and Kestrel's can keep only 480.

| x10 on paper | arrivals | wait mean / p95, min | median plan, ms | |
|---|---|---|---|---|
| before | 1 h | 28.7 / 52.0 | 23.0 | |
| 3 slots for each strand, not 7 | 1 h | 30.8 / 55.1 | 23.1 | the trials lose what the survey saves |
| 4 slots, 56 nodes | 1 h | 30.2 / 54.6 | 21.1 | |
| a tile may travel 1,200 s | 1 h | 28.6 / 50.8 | 20.2 | |
| 900 s | 1 h | 28.7 / 50.8 | 18.9 | |
| 650 s | 1 h | 28.9 / 51.1 | 18.8 | |
| 900 s, 56 nodes | 1 h | 29.0 / 51.6 | 17.6 | kept, as 990 s and 54 nodes |
| and the three changes below | 100 min | 30.1 / 53.7 | 17.1 | kept |
| and 12 joiners ranked, not 24 | 100 min | 30.0 / 53.3 | 16.2 | kept, as 13 |

All of these shrink with the fleet's density, and none applies at 500 satellites or fewer. Three changes help any fleet.
With them Kestrel's waits on paper are the same as before.

- The way up finds a node's first contact by walking back from where the last search left off. On a cold cache that
  takes 2.6 ms and not 3.6. It is still linear in the fleet.
- Looks are not worked out again, with their overlap of 300 s, for the sake of a few seconds more.
- An open look is crossed in strides of 20 s, with the same edges: 180 µs for each target and not 235.

Tried and dropped: screening satellites by how long they need to come near (slower), and by their nearest approach (a
twelfth of the time of looks, for six more lines). Sharing the way up between plans was dropped on paper: at ten times
some node goes down or comes back every 9 s, which spoils it.

## What a satellite stores, hears and computes

In the three-hour runs of `9f90862`, at 1, 3 and 10 times: the fullest store held 68, 61 and 61 GB; control traffic was 550, 430 and
600 kB for each satellite; and crosslinks moved 33, 33 and 48 GB for each. A satellite hears only of
jobs that it has a part in, and a report's way down costs the same at any size.

Two things do follow the fleet. A satellite maps the whole contact table, 1 MB for two hours of Kestrel and 7 MB at ten times,
though it reads only the pages that its searches reach. And a detour costs by the nodes that are nearer than its goal: to
a satellite picked at random, the worst case, 1.6 ms at ten times.

## What one process still sees

`python -m benchmarks.who_hears`, on one hour of arrivals with churn:

| | Kestrel | x10 |
|---|---|---|
| parcels received in all; by the leader's station; by the busiest node | 18,308; 1.2%; 2.0% | 340,259; 0.07%; 0.18% |
| custody signals, likewise | 18,308; none; 0.7% | 340,255; none; 0.08% |
| letters, at every hop, likewise | 51,365; 0.5%; 1.8% | 777,025; 0.03%; 0.3% |
| at the leader, for each job: letters from orbit, and the reports in them | 13.4, 10.9 | 21.3, 20.8 |
| ... reports that say what the one before did | 2.3 | 4.4 |
| ... notes of what has landed | 5.7 | 6.9 |
| ... pieces of products, as one of five depots | 1.8 | 2.6 |

So no process sees more than a fiftieth of the parcels or receipts, and the share falls as the fleet grows. But **the
leader is one end of every letter**: it writes every order and reads every report. It also checks every plan and makes
every write, and every planner worker applies every booking to its own ledger. Only the planning itself spreads over
the control sites (`lending.md`).

The reports that say nothing new were left. They are under a tenth of the notes that the leader hears, and a satellite
repeats itself on purpose: when an order comes again, when something is overdue, and in case word of a job's end was lost.

In a profile of the ten-times run the leader's code was 28% of the process that runs the nodes, which comes to about
29 ms for each job, without sockets or etcd. So one core is full at no more than 34 jobs a second: fleet size times speed
of about 330, counting Kestrel at speed 1 as 1. That is ten times Kestrel at speed 33, and sooner on real processes.

## At a hundred times, on paper

48,000 satellites, 1,400 stations and 10 jobs a second, at speed 1. In the order in which they break:

1. **The hottest place** gets 0.8 jobs a second. Plans made side by side there want the same cameras, and all but one must
   be made again. That binds once a plan takes about a second: in the simulation, where it takes 3 s, from about 40 times.
   Jobs over one place would have to go to one worker, in turn.
2. **The contact plan** takes 35 min and 5 GB for a day, and the day-long table for rare detours is 0.9 GB. The ground
   can afford that, but not a satellite. It would have to be sent its neighbourhood.
3. **The ledger** is 4.9 GB of address space for each worker (`busy`, `level` and the tallies), all of which is touched within 36 hours.
   The way up to all satellites takes 17 ms or more, and is then the largest part of a plan. Both want a fleet cut into regions.
4. **A change of leader** reads and books some 22,000 live jobs before it admits one, against 2,200 at ten times.
5. **Heartbeats** are 33,600 notes a second, of which the leader sends or hears 11,200. They would need relaying.
6. **The leader's core** is then three tenths full or more with jobs alone. It binds by about 330 times at the latest.
