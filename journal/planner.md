# The planner

All figures are on paper: `benchmarks/paper_day.py` on Kestrel, with guard times, storage, second copies and orders
booked, and no faults. Planning times are processor time on a machine that was busy with other work.

## The problem

The design's best greedy planner had a p95 wait of 105 min. Its slowest jobs spent 35 min gathering tiles, because
satellites that cross a target in different directions part about as fast as data can follow. So the captures have to
be chosen for a joiner, and the joiner for the captures.

## What was built

1. A *slot* is the k-th tile that one overflight could finish. One search from each slot, on the capacity that is left,
   gives its arrival at every satellite. The n-th soonest arrival is when that satellite could join n tiles. There is
   a search for each slot, not for each look: the sixth tile is ready 14 min after the first, among other neighbours.
2. For the 24 most promising joiners, the trunk and the product's way down are worked out.
3. The best few are booked on trial, tile by tile and lot by lot. The best trial stands; second copies come last.

The ledger has one bit per second and lane. Ticks of 5 s would round a 250 MB piece at 200 Mbps from 11 s up to 15,
and a byte per tick would take more memory than a bit per second does.

| workload | wait p50 / p95 / p99, min | refused | moved | exposure p95 | planning p50 / p99 |
|---|---|---|---|---|---|
| reference day | 37.7 / 62.9 / 87.3 | 0 | 129 TB | 27 min | 14 / 93 ms |
| `day-double`, 18,000 jobs | 61.8 / 123.5 / inf | 1.5% | 283 TB | 44 min | 15 / 162 ms |
| every sixth of its jobs, each alone on the fleet | 27.7 / 45.5 / 58.2 | 0 | | 21 min | 13 / 96 ms |
| three times the load, four generated hours | 68.1 / 158.1 / inf | 3.5% | | 45 min | 16 / 162 ms |
| `examples/small.toml`, 600 generated jobs a day | 32.5 / 65.1 / 109.2 | 0 | 5.7 TB | 30 min | 4 / 61 ms |
| 4,800 satellites (but 14 stations), 400 jobs in 6 min | 26.7 / 41.9 / 46.9 | 0 | | 14 min | 71 / 448 ms |

At three times the load a refusal takes 81 ms (p99 168), and 154 of 157 quote a deadline. 3.6% of routine jobs are
refused there, and 0.8% of urgent ones. The planner stands on a different contact plan than the design's did, so
the gain over 105 min is not its own alone.

## Options tried

On the first six hours of the reference day (1,496 jobs; a quiet part). One run each, so under a minute is noise.

| variant | p50 / p95 / p99, min | TB | planning p50 / p99, ms |
|---|---|---|---|
| **as chosen**: toll 0.3 s per second on the air, survey with 2 lots, 3 + 0.4 n trials | 33.0 / 52.3 / 67.2 | 21.4 | 14 / 70 |
| no toll | 33.0 / 51.6 / 66.7 | 26.2 | 13 / 63 |
| toll 0.1 | 32.7 / 52.0 / 63.9 | 24.2 | 16 / 72 |
| toll 0.6 | 33.4 / 54.4 / 68.5 | 19.7 | 13 / 85 |
| survey with 1 lot | 32.9 / 51.9 / 66.8 | 21.4 | 15 / 87 |
| survey with 4 lots | 33.5 / 52.9 / 68.1 | 20.7 | 12 / 60 |
| one trial: trust the estimate | 35.8 / 64.4 / 77.4 | 25.9 | 11 / 43 |
| 12 + 0.4 n trials of 60 ranked | 32.7 / 52.1 / 67.2 | 21.1 | 15 / 133 |
| twice the slots surveyed | 33.0 / 52.3 / 67.2 | 21.4 | 15 / 89 |
| no backups (not allowed; to see their cost) | 32.9 / 52.0 / 67.3 | 19.0 | 11 / 66 |

Only the trials matter much: the estimate ignores that tiles compete for one link, and without trials gathering
takes 28 min in the slowest jobs instead of 10. The toll of 0.3 moves 18% less data for no clear loss.

## Wrong guesses

- Headroom in time, while processors are busy, was meant to let urgent jobs in under overload. In a burst on the
  small fleet it let in none: storage ran out first. Routine jobs now also leave a tenth of each store.
- More effort and no toll were meant to make urgent jobs wait less. Their p95 is 62.3 min against 63.1. Even alone on
  the fleet a job has 45.5, so three quarters of routine needs nearly all contention taken off them.

## Where to look next

- The slowest 5% spend 41 min until their last capture (22 when alone), 13 in processor queues, 8 computing,
  10 gathering and 5 going down. That points to busy processors over popular targets, and no longer to links.
- For larger fleets, see `scale.md`.

## The design as of 8 January 2027

```mermaid
flowchart LR
    problem["problem<br/>the job, or what is<br/>left of a broken plan"] --> candidates["candidates<br/>options for each tile, and<br/>a ranking of aggregators"]
    candidates --> placement["placement<br/>schedule the best in full,<br/>improve, add backups"]
    placement --> commit["commit<br/>tasks, transfers,<br/>commands, reservations"]
    routing["routing<br/>on the contact graph"] -. used by .-> candidates & placement
```

One search serves first plans and repairs, and jobs of every shape. It chooses the overflights, the satellite that processes
each tile and the aggregator together, by one objective (`planning/problem/objective.py`): the cost of the job's latency,
plus that of the link time and processor time that it takes. A second of latency costs more the slower the job is. So a quick
job keeps off busy processors and long routes, and a slow one takes what it needs and gets more search. In a repair, the data
that still exists is one more option for its tile, beside capturing it again.

Each planner worker has a replica of the ledger, and plans on the capacity that is left in it. The leader checks each
proposal against the real ledger before it commits it. A plan that has lost a conflict is mended, starting from its aggregator.
Over a crowded place, the search begins at the head of the cameras' queue. If no plan meets the deadline, the job is refused with what ran out.
`planning/planner.py` lists what is tried before that, and `model/refusals.py` has every cause and its sentence.
Repairs get a worker first, by slack and few at a time for one place, but admission keeps a quarter (`ground/sequencer/triage.py`). The leader also borrows workers from hosts that only plan, and from other control sites (`runtime/node/lending.py`).
A plan starts far enough ahead to allow for making it, however long that takes (`ground/sequencer/lead_time.py`). A worker that is frozen is
replaced, and a spare one is started if slow requests hold all the others (`runtime/node/planners.py`).

Planning is not quite first come, first served. Processor time has a price where a satellite is about to cross places in
demand, and where cameras are crowded a job leaves some overflights to smaller and urgent jobs. So where more is asked than
the cameras can take, the largest jobs wait or are refused. Each analyst also has a quota and a fair share of the fleet.

Crosslinks are what jams a fleet whose satellites fail: plans over busy links are longer, so they break sooner, and their repairs
send the data again. So the planner watches the *backlog*, the crosslink time that is reserved for each working terminal
(`planning/problem/backlog.py`). As it grows, link time gets dearer. Then new jobs are refused, those that would take most
link time first, and are told when to come back.

Reservations hold because nothing that is off plan can push aside anything that is on plan:

- On a link, pieces go in the order of their slots. A piece on a detour gets only idle time, and so does one that was
  already on its way when a repair gave its slot to a later booking.
- On a camera or processor, a task that has lost its slot runs only in a gap, and is interrupted if that is reserved.
  If two jobs' tasks overlap, word of a new plan is late or lost, and the slot belongs to the one that was booked later.
- In a store, plans leave a tenth free, and pieces on a detour may use only that. Room that a plan has used stays reserved
  until the satellite reports it free, so data that a fault strands there takes nothing from the next job.
