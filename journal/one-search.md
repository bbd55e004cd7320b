# One search, with one objective

**The problem.** The main job's p95 had stood at 68 min for two rounds. On paper and without faults it was 59.1, and 51.3 if other
jobs took no processors, 57.9 if they took no cameras, and 47.0 for each job alone. So the tail waited for processors. A camera
takes a tile in 15 s and a processor needs 165 s for it, and the staged planner always processed a tile where it was captured.

## The prototype

A rough search in 777 lines of C++, for the usual shape of job only, gave 51.0 on paper and 64.5 under churn. Its figures, in minutes:

| rule | worth on paper | under churn |
|---|---|---|
| a raw or masked tile may be processed on another satellite | 3.5 | 2.1 |
| a second of latency costs more the slower the job is | 2.6 | 1.2 |
| links cost 0.3 times as much while no satellite is down | 3.5 | |
| repairs use the same search, and may capture a stranded tile again | | 1.1 to 1.6 |
| processor prices from a fading map of demand | 0.4 | 1.1 |
| rounds of removing and booking again | 0.4 | |

What lost there: moving steps for routine or slow jobs (0 to 0.8, since those moved lose as much), low link costs under churn (first plans
56.4, final 69.3), tolls for risk (+1.6), crosslinks on demand (0 to 1.7 on paper, worse under churn), fifteen other standing plans, and
knowing all jobs ahead (0.7 at most).

## What was built

The search decides only where each step runs. `Draft` routes the step's inputs there, takes the first free slot and adds up the cost.
That one rule covers a tile on board, an offloaded tile, data that survives a fault, the merge stage and the downlink. So it serves
any DAG, and the staged planner is gone, with its separate code for unfinished tiles.

**Python or compiled?** A compiled routine for a whole tile was weighed against a Python `Draft` that calls small kernels. Route searches
take about half of a plan's time either way, so Python could at most double it. The first version took 29 ms for the median plan against
the prototype's 24, and gave 51.2 on paper against 49.8 (the staged planner: 8.5 ms and 58.1; 10:00 to 14:00 of the reference day). We kept Python,
and spend the search where it pays: a job gets more of it the more its latency costs. Switching off numba's reference counts in the route
kernels gained about a tenth, which is not worth a private option.

## How it was measured

Slices of about three busy hours of the reference day were simulated, each with its own churn and its own phase of the orbits. The *tail* is the
mean latency from the 92nd to the 98th percentile. Slices are about 3 min slower than a whole day. On 16 paired slices:

| | tail | p95 | p99 | re-plans a job | TB |
|---|---|---|---|---|---|
| the staged planner | 71.5 | 70.4 | 92.7 | 0.51 | 21.7 |
| one search, without offloading | 68.8 | 68.0 | 88.7 | 0.47 | 21.3 |
| with it, and the prototype's settings | 66.7 | 65.7 | 87.2 | 0.45 | 23.5 |
| the same, with the typical latency learned from recent plans in place of 35 min | 66.3 | 65.5 | 85.7 | 0.44 | 23.3 |

The last was kept, since it also needs no setting for another fleet or load. Then came three sweeps of 104 to 111 slices, in which 16 to 21
settings were each put at one of two values at random. A linear fit gives each effect to 0.2 or 0.3 min.

| change | tail, min | |
|---|---|---|
| the most that a second of latency costs: 6 and not 2.5 | -1.8 | nothing more at 20; 8 was kept |
| a repair that delays a slow job also plans afresh | -1.4 | +0.8 if every job counts as slow |
| placing the best schedule again with noise | -1.0 | as rounds that keep most tiles: -0.4, and -0.7 for three finalists in place of one |
| 12 aggregators in full and not 5 | -0.9 | -0.25 from 7 to 16 |
| offloading only through stores that are 40% empty and not 70% | -0.9 | -0.5 more at 10% |
| a backup must gain 15 min and not 40 | -0.75 | no better at 8 min, for an eighth more data |
| a repair may capture again for a gain of 30 s and not 180 | -0.65 | |
| a hop costs 50 and not 15 or 20 | -0.6, -0.5 | +0.9 at 110 |
| a tile that is early anyway counts half its time, and not a fifth | -0.1, -0.5 | |
| link time a half or twice dearer | -0.1, +0.45, -0.1 | first plans are 1.3 to 2.2 min slower, repairs gain it back, and a tenth less data moves |
| demand weighted by how slow its jobs were | -0.1 | not kept |

In the third sweep no setting was worth more than 0.5. Two designs in a row, demand weighted by slowness and longer rounds, gained under half a minute.

## What went wrong on the way

- **Offloading spends storage.** An offloaded tile is stored twice until its job ends. A flood of 240 jobs on 24 satellites with 64 GB each had 106
  admitted, against 181 before. With offloading only through stores that are half empty it was 147, and 179 with none. On Kestrel that
  rule costs the tail, so only a tenth is kept free, and a tile that is large for its store is never offloaded.
- **A repair captured a tile again because its plug-in ran long**, and so ran the plug-in again until the job was given up. A tile with a step
  under way is no longer a choice for a new capture.
- **Refusals blamed processors.** A trial that is cut short because it cannot win was counted as a shortage.
- **Ten times Kestrel took 80 ms a plan**, as a route search there reaches hundreds of satellites in minutes. Searches now stop at twice the
  nodes that found the aggregator, and a dense fleet tries fewer options: 35 ms, for 0.2 min of latency.

## Crowded cameras

On maps with one very popular place the search gains only 4 to 8%, since there the tail waits for cameras. We tried a price for each overflight
that rises with the demand for it. On six-hour slices on paper, in two to four pairs for each price, the tail moved by -0.8 to +0.7 min. It was not kept.

Withholding 35% of the overflights from large jobs, and not 20%, took 3.1 min off p95 in three pairs, with one more refusal each. On whole days with churn
it gained 1.4, 0.1 and 0.8 min on the reference day, and 3.9, 2.0 and 2.8 on maps 31 to 33, and the largest jobs were about as quick or quicker. But each day had
one to seven more refusals, and the day without faults had 7 in place of 2. That buys the percentile with refusals, so the default stays. An operator who prefers it sets
`policy.admission.small_camera_share = 0.35`.

## Small fleets

On paper, three seeds each, as mean / p95 latency in minutes. The median plan takes two to four times as long.

| fleet and load | staged | one search |
|---|---|---|
| `examples/small.toml`, 60 jobs in 8 h | 17.7 / 35.3 | 17.4 / 33.9 |
| the same, 300 jobs | 23.6 / 44.7 | 21.6 / 38.6 |
| 48 of Kestrel's satellites, 150 jobs | 81.4 / 221.5 | 79.5 / 209.2 |
| 120 of them, 400 jobs | 57.9 / 128.2 | 56.9 / 125.5 |
| Kestrel, 250 jobs, with passes on demand | 28.2 / 46.9 | 24.7 / 38.9 |

## Where the rest lies

Three slices at `ecc21de`, before tuning and before passes on demand. The jobs between the 91st and 99th percentile had 9.8 tiles and took 65.7 min.

| part | min |
|---|---|
| until the first capture | 11.8 |
| from there to the last capture | 12.3 |
| processing, gathering and merging after that | 29.2 |
| the downlink, which is 8.7 for a mosaic and 3.3 for a change map | 5.0 |
| repairs for a relay: 0.9 a job, of 4.5 min each | 4.1 |
| repairs for the aggregator: 0.17 a job, of 17 min each | 2.9 |
| repairs for a satellite that captures or processes, and others | 1.7 |
| won back when a satellite returns | -1.1 |

A relay that fails over 30 min before the delivery costs 0.8 min, and one that fails in the last 15 costs 7. The ground knows within about 2 min.
So what is left of repair is geometry: by then few contacts lead to the aggregator.

Merging on several satellites was not built. A job's steps are given, and a mosaic shrinks its inputs by only a tenth, so two
mosaics would have to meet at nearly their inputs' size. Only one job in eight has two. The aim of 50 min needs the tiles to stop travelling
to one satellite, which is what [finishing on the ground](finishing-on-the-ground.md) does.
