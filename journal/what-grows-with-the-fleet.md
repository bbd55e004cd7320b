# What grows with the fleet

**The problem.** A job should cost the same at ten times Kestrel as on Kestrel. We profiled simulated peak jobs of one map with churn: 1,260 on Kestrel,
and 2,558 at ten times. Both slices began on an empty fleet. The host was busy, so these are milliseconds of samples for each job, and good to about a fifth.

| | Kestrel | ten times |
|---|--:|--:|
| the ground | 60 | 70 |
| ... routes for commands | 5.1 | 17.1 |
| ... ... copying the contact table without its broken contacts | 0.0 | 1.7 |
| ... telling the shards of changes | 0.7 | 1.9 |
| ... the failure detector's `hear` | 0.2 | 0.6 |
| planners | 187 | 172 |
| ... the ways up to all satellites, twice a plan | 1.7 | 13.4 |
| ... where tiles could travel | 18.5 | 36.2 |
| ... placing them | 115 | 48 |
| satellites | 78 | 113 |
| ... receiving pieces | 6.1 | 19.9 |

Satellites' own routes were not among their 75 dearest functions. In a host of 60 real satellites without jobs, each had 12.1 MB of its own on Kestrel
and 11.4 MB at ten times, and 0.5 and 0.9 MB of page tables.

## What each change gained

| change | before | after |
|---|--:|--:|
| [A command's cone](#a-commands-cone), on Kestrel | 118 µs | 44 µs |
| ... at ten times | 319 µs | 49 µs |
| [A bounded wait at relays](#the-wait-at-a-relay): a first plan at ten times | 60 ms | 54 ms |
| ... a repair | 130 ms | 95 ms |
| [No false conflicts](#false-conflicts): plans for each repair | 3.8 | 1.3 |

Two more were not timed by themselves. A plan now asks when word of its end will arrive only for the nodes that wait for it, which removes one of its two searches of the
whole fleet. And the copy of a table without its broken contacts is mended and used again.

### A command's cone

The cone held every node from which a command could arrive by some time. But open crosslinks form long chains, which take no time to cross. It is the charge for each hop that
rules those out, and the cone ignored it. Now the cone grows by cost, and stops at the nearest stations. Of 3,000 routes on Kestrel about 7% changed, and three of those cost more.
Of the 49 µs, 17 go on numbering the 240 nodes to avoid.

### The wait at a relay

A search settled 64 or 300 nodes, but read each one's contacts for hours ahead. We replayed the requests of a simulation with several limits, each on the same ledger:

| longest wait in estimates; in routes | nodes for a repair | 82 repairs: ms | their mean wait, s | p95, s |
|---|--:|--:|--:|--:|
| none | 300 | 124 | 2,198 | 3,236 |
| 1,500 s; none | 300 | 103 | 2,198 | 3,236 |
| 900 s; 1,500 s | 300 | 98 | 2,200 | 3,236 |
| 600 s; 900 s | 300 | 94 | 2,201 | 3,306 |
| 900 s; 1,500 s | 150 | 91 | 2,215 | 3,308 |

With 1,200 s for both, 143 first plans and 58 repairs had the same mean and p95 as without. The limit follows the fleet's density, and is 1,280 s at ten times. Kestrel has none, and nor has a
thorough search. We had expected a far larger gain. Compiling the search without reference counts again gained nothing.

### False conflicts

Until a repair is saved it may be taken back, so no other plan may need what it has freed. Any overlap with its old reservations counted as that, even in a store that was nearly empty.
The repairs after one fault nearly always share a store. No simulation showed it while a shard answered in no time. With a second's delay, 665 repairs took 1,891 further plans.
Now a store must only hold both, and 745 repairs took 200. A fleet with flight limits still counts any shared satellite as a conflict.

## What still grows, and what would limit twenty times

None of this was measured at twenty times. It is in the order in which we expect it to bind.

1. **The hottest place.** It gets 8% of the jobs, and plans that are made side by side there want the same cameras. Second tries were 14% of first plans on Kestrel, and 18% at ten times.
   They follow the jobs that arrive while one is planned, so that place's jobs would have to be planned in turn.
2. **The sequencer** is one core, and reads every report and commits every plan. Twice the jobs halve the speed that it can bear.
3. **Every planner applies every plan.** That is 0.8 ms a job for each worker: 27 ms with the 32 of ten times, and 54 ms, which is as much as a first plan, with 64.
4. **The contact plan.** One busy host took 333 s before it started its nodes at ten times, against 24 s for Kestrel.
5. **The way up to all satellites** is still searched once for each plan, in about 3 ms at ten times. A plan asks about hundreds of nodes, so a cone for each would cost more.
   Each plan also fills a few arrays with a row for every node, and with batteries its request carries every satellite's charge.
6. **Every shard hears of every sign of life,** and the number of shards follows the root of the fleet's size.
