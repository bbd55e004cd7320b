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
[traced, and mended so far that the day ends and holds](bugs/lags-that-lose-slots.md).

**A false refusal, since mended.** If a step was far too slow for any satellite, and the station below the first overflight was avoided, the job could be refused for
processors although another station could run it in time. Since `17045fa` a thorough search offloads such a tile, and it now
[looks further for the way down](bugs/way-to-a-station-was-overlooked.md).

## Where the rest lies

Our first guess was the lines, and they are only a part. On one slice, on paper with churn and with bookable antennas, the tail was 51.0. Lines
ten times as fast gave 49.5, passes three times as fast 45.9, and both 44.5. Faster passes help because raw tiles can then come down: a
slow job's last tile waits 10 min for a processor in orbit, and a raw tile takes three times the pass of a finished one. The rest is the wait for
an overflight, and for a second one when a satellite fails with a tile that it has not yet processed.

Untried: letting one job lengthen a pass that another has booked, and a standing plan that favours satellites which have just crossed land.

## The design as of 8 January 2027

A fleet file with a `[ground]` table limits the *lines* between stations, and may give stations processors. A plan may then bring
tiles down and merge them at a station. Without the table none of this section applies.

```mermaid
flowchart LR
    camera[Capturing satellites] -- tiles, by passes --> landing[Any stations]
    landing -- tiles, by lines --> aggregator[Station with processors]
    aggregator -- product, by lines --> sites[The plan's two sites]
```

There is no second planner. Each station is one more node of the route search, and one with processors is one more candidate for the
aggregator, and for processing a raw tile. So the same objective decides for each job where it leaves orbit, and a repair may start from
data on stations, move to another station or go back to orbit. Passes and lines cannot carry every job's tiles, so each station's
have prices that rise with their backlog (`planning/problem/stations.py`), and they go to the jobs that gain most. A share of every
line's time is kept for repairs and urgent jobs (`planning/routing/lines.py`). If a station with processors has a line as fast as a pass,
every antenna is in the standing plan unless the file says `bookable`: a pass booked for one tile would mostly be spent repointing.

Every station is also a *worker*, as a satellite is (`satellite/worker.py`, and `ground/computing.py`). It takes the same
commands and sends the same telemetry, but over the terrestrial network. So attempts, custody, repairs and plug-in limits are the
same code in both places, and ground control treats a silent station as it does a satellite that is down.

| | a satellite | a station |
|---|---|---|
| steps | one at a time | as many as it has processors; it deals them out itself (`satellite/processors.py`) |
| on real processes, pixels are computed | in its own process | in processes of lower priority, apart from ground control and the API (`runtime/node/step_processes.py`). One that shows no sign of life is woken after a second, and after ten the station restarts |
| a piece that it relays | is deleted once the next holder has it | stays until the job ends, and a repair can start from it |
| a piece that is late for its hop | takes a detour | crosses the line in idle time |

A line carries one piece at a time each way. Its two ends agree on *turns* of up to 2 s, and the bytes are sent when the last is
over (`ground/network/line.py`). That is part of the core, so it is the same in both drivers. A piece has its turns in its reserved
slot. Detours and spares get idle time, and the copies that replace a lost product what they leave of that. Such a copy keeps
its place for as long as it takes, and while copies fall behind their share of the line, new jobs may book only the rest (`ground/products/fetcher.py`).
Last come the products that one site fetches for a client. A satellite's detour
goes to any station, which passes the piece on.

The plan chooses the product's two sites and books its way to them, by lines or by a second pass (`planning/placement/delivery.py`).
The delivery records those sites, and the product stays there while they are up. If it has landed but lost a site or its slots, a repair
books the lines again. Until then the stations send it in idle time (`ground/jobs/collection.py`), so a product that is on the ground never
depends on the planner.

A station that runs late loses slots, and would lose a repair's too. So its heartbeats say that it lags (`ground/network/lag.py`), and for that long
ground control lets a job's late pieces and steps on the ground finish in idle time. It still repairs at once what has failed.

## What the design leaves open

- A site that has lost its disk gets its products back in its line's idle time, which at 1,000 Mbps is at best 450 GB an hour. Jobs that
  are admitted keep their slots, but no more are admitted while it is getting less than four fifths of its line. The check allows a
  second copy two hours, besides the time that other lost products took on the same line.
- A client may download a product at a site that does not hold it. That site fetches it over the lines, after all other job data, and
  keeps none of it. If they have no time for it within ten minutes, the answer is 503. The record does not show these bytes.
  Clients that want it at once share one crossing, but each request takes all of the product's time on the line. So a client must
  wait that long in one try, or ask a site that holds the product. The Python client waits longer with each round of tries.
- Ground control treats a station whose passes fail as down, though it could still run steps. They are planned again elsewhere, unless stations lag.
- A station that has been silent for a second of wall time loses its steps to a repair, even if it is back soon. A shorter lag costs no repair, unless
  it holds a job's work on the ground up by half an hour, or by half of the time that the job has to spare.
- A step's inputs are read whole in the station's main process, so at full size a large step does hold up that site for a moment.
