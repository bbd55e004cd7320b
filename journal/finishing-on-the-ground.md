# Finishing a job on the ground

**The problem.** The slowest jobs spent about half their time bringing tiles to one satellite and merging them there
([one search](one-search.md)), often while those tiles passed over antennas. A rough trial that sent each tile down took the reference
day's p95 from 68 to 53 min. But it had free lines between stations. The day has 52 TB of tiles and 13 TB of products, and the lines
into five sites carry 54 TB a day, so with a second copy of each product they cannot take every job. The question is which jobs get them.

## What was built

- **A station is a node of the route search.** A route may end with one hop over a line. So the estimates that rank satellites as
  aggregators rank stations too, a raw tile can be offloaded to one, and a repair starts from whatever holds the data. There is no
  second planner, and a fleet without `[ground]` gets the same plans as before, byte for byte.
- **The plan chooses the product's two sites.** With sites that follow from the key, the aggregator would seldom be one of them, and the
  first site would never be used. The second copy is routed like any data, so on slow lines it is often a second pass.
- **A line is an exclusive resource, in whole seconds,** one out of each station and one into it. A level in bins of 64 s would
  have wasted no rounding, but could promise a piece only by the end of its bin. A fast line is divided into lanes.
- **Prices follow the square of a backlog,** for each station's line, standing passes, bookable antennas and processors. At the
  reference day's peak about a third of the jobs then finish on the ground, and at 1,000 jobs a day three quarters.

## How it was measured

The *tail* is the mean latency from the 92nd to the 98th percentile, in minutes. Without faults, on paper, the cheapest lines were always
best: from 12:00 to 14:00 the p95 was 51.2 in orbit, and 45.4, 42.5 and 40.9 with a line price of 20, 5 and 1. That misleads. First plans
then fill the lines, and a repair, which needs them at once, waits behind them.

So the choices were made on paper *with* churn: a script that loses each satellite's data when it fails, and repairs 150 s later. It takes
a third of a simulation's time, and gave 61.2 in orbit. Two sweeps, of 52 and 36 slices of 1.75 h, put each setting at one of two values
at random, and a linear fit gave the effects. The commit "Test plans that finish on the ground, and try other ways to price and to hold
back the stations' resources" has the switches.

| change | tail, first sweep (±0.6) | second (±0.25) | kept |
|---|---|---|---|
| line price 12 and not 4; 25 and not 10 | -2.1 | +1.0 | 8 |
| pass price 3 and not 0; 6 and not 2 | -1.0 | +0.1 | 4 |
| 15% of each line's time only for repairs and urgent jobs | -0.3 | -0.6 | yes |
| no bookable antennas | | -0.65 | yes, see below |
| one station as a place to offload a tile, beside four satellites | | -0.4 | yes |
| each station's passes priced apart, and not the fleet's as one (five pairs) | | -0.6 | yes |
| prices by the cube of the backlog | | +0.3 | no |
| a large job counts as slower than it is, since it breaks more often | -0.5 | -0.2 | no |
| the cost of latency doubles in 0.19 of the typical one, and not 0.27 | -0.3 | -0.6 | no: it would change every fleet |

Cheaper crosslinks, dearer processors, more backups, and a shorter wait at the end of a booked pass each moved it by under 0.3.

## Passes on demand lose here

We expected tiles to live on [booked passes](booked-passes.md). They kept the bookable antennas 85% busy, but a tile takes 20 s to send
and its booking 66 s, so those 14 antennas carried a third of the data. A standing pass is shared by all jobs. Simulated slices under
churn, each checked, as p95 with 14 bookable antennas and with none:

| slice | with | without |
|---|---|---|
| five busy slices of the reference day | 52.1, 54.5, 49.2, 47.1, 44.9 | 50.2, 54.1, 47.1, 45.6, 42.3 |
| twice the load, from 03:00 | 52.1 | 47.6 |
| `varied.jsonl`, from 10:00 | 58.4 | 54.9 |
| 1,000 jobs, a whole day | 32.7 | 33.2 |
| lines of 100 Mbps, from 03:00 | 65.3 | 71.5 |

With slow lines few tiles come down, and products need passes over the sites themselves, which booking finds. So by default a fleet has no
bookable antennas if a station with processors has a line as fast as a pass, and else the usual half. `bookable` overrides that.

## Results

Whole days on `examples/kestrel-ground.toml` with the reference churn, simulated, one run each. All passed `overfly check`, and no job was
late or failed. `python -m benchmarks overload --help` says how to play them.

| day | p50 / p95 / p99, min | refused | aim for p95 |
|---|---|---|---|
| the reference day, before the second sweep and with bookable antennas | 32.7 / 52.5 / 69.6 | 9 | |
| the reference day | 32.0 / **51.1** / 71.7 | 9 | 48, **missed** |
| 1,000 jobs | 21.5 / **33.7** / 56.1 | 0 | 36 |

In orbit the reference day's p95 is about 63. On the ground it is under 44 until 08:00, and 54 to 62 from 13:00 to 17:00, when passes and lines are full.

Processors should never make a fleet slower. Simulated slices under churn, as p95 of the same fleet and lines:

| slice | with processors | without |
|---|---|---|
| twice the load, from 03:00 | 47.6 | 64.1 |
| `varied.jsonl`, from 10:00 | 54.9 | 74.6 |
| lines of 400 Mbps, from 04:00 | 49.1 | 57.7 |
| lines of 100 Mbps, from 03:00 and from 21:00 | 65.3, 112.8 | 66.8, 99.2 |

At 100 Mbps the products alone are more than the lines carry, and at most one job in fifty has a step on the ground. So the two fleets are
planned alike, and either may be the slower. In five more pairs, on paper with churn, processors moved the tail by -2.2 to +2.6 min, and by
+0.2 on average.

On a whole day with `varied.jsonl`, at `7e066b6`, p95 was 67.0 with processors and 81.7 without. Whole days at twice the load and at 100 Mbps were begun and not finished.

**On real processes the day did not hold.** At `4b75acf` and speed 100, on a host with a load average near 35, it followed the simulation until 13:00, with a p95 of 45.4 so far.
Then the sites began to overrun, and repairs went from 100 an hour to 800. We stopped it at 16:56, with 757 jobs under way where the simulation has about 400. The leader was at 90% of a core.
Our guess is that a turn on a line needs a prompt answer from both ends, so a site that lags costs pieces their slots, and each repair makes the leader lag more. That has since been
[traced, and mended so far that the day ends and holds](bug-lags-that-lose-slots.md).

**A false refusal, since mended.** If a step was far too slow for any satellite, and the station below the first overflight was avoided, the job could be refused for
processors although another station could run it in time. Since `17045fa` a thorough search offloads such a tile, and it now
[looks further for the way down](bug-way-to-a-station-was-overlooked.md).

## Where the rest lies

Our first guess was the lines, and they are only a part. On one slice, on paper with churn and with bookable antennas, the tail was 51.0. Lines
ten times as fast gave 49.5, passes three times as fast 45.9, and both 44.5. Faster passes help because raw tiles can then come down: a
slow job's last tile waits 10 min for a processor in orbit, and a raw tile takes three times the pass of a finished one. The rest is the wait for
an overflight, and for a second one when a satellite fails with a tile that it has not yet processed.

Untried: letting one job lengthen a pass that another has booked, and a standing plan that favours satellites which have just crossed land.
