# Studies

**The problem.** To learn whether a third terminal helps, one edited a fleet file, ran two days, and compared two
numbers. But maps of demand differ more than most changes do: under churn, Kestrel's p95 was 67, 84 and 91 minutes on
three of them. One pair of runs says little, and enough pairs need more than one machine.

The figures below are from a busy machine, of which these runs had two cores. Unless they say otherwise, they are of:

    overfly study --fleet examples/small.toml --jobs-per-day 480 --hours 3 [--quick] \
        --variant 'a third terminal: crosslink.terminals=3' --variant 'faster: op.*.mb_per_s*=2'

## Changing the file, and not the fleet

A variant is a change to the fleet file's TOML, which the usual reader then loads. So a study has no list of the keys
that it can vary, a key that is added later needs no work here, and a bad value gets the reader's own message. Changing
the loaded `Fleet` would have missed what the reader derives, such as the satellites of a shell and the size of a piece.

## Intervals

| what a third terminal does to the median latency, five seeds | 95% interval, min |
|---|---|
| the two fleets' runs taken as independent | -5.2 to +2.3 |
| paired by seed | -2.3 to -0.5 |

So every variant meets the same jobs and faults, and changes are taken seed by seed. The intervals are Student's t: five
seeds are too few for a bootstrap, and a 95% interval on a median needs six. SciPy has the t distribution, but Numba
imports SciPy wherever it is installed, so every node would have loaded it. The series is ten lines, and is tested against
the tables.

The first table said "refused: 0.0 to 0.0" from two seeds, which claims a certainty that two seeds cannot give. Seeds
that agree now get no interval. An infinite percentile is never dropped, since the worst variant would gain most by that.

## Seeds that varied too little

With a workload file and no churn, the seeds differed only in the simulator's small delays. Any change to the orbits gives
another contact plan, whose luck was then the same in every seed, and looked certain. This is the change of the p95 in minutes,
with its 95% interval from five seeds, for `overfly generate workload --seed 1 --jobs 60 --hours 3` on `examples/small.toml`:

| shell `a` is raised by | one phase for all seeds | a phase for each seed |
|---|---|---|
| 1 km | +0.5 (+0.5 to +0.5) | -1.5 (-5.4 to +2.4) |
| 2 km | +0.5 (+0.5 to +0.5) | +0.9 (-6.2 to +7.9) |
| 4 km | -3.7 (-3.7 to -3.7) | -2.9 (-7.6 to +1.9) |
| 8 km | -0.7 (-0.7 to -0.7) | +0.3 (-1.9 to +2.5) |

A seed now lets the orbits run on for a random time before the mission starts. We did not try the two other ways. Turning each shell
by a random angle would also scramble shells that keep their relative place in reality, and does nothing for an element file. Moving
the epoch would change the season, and so the question. The price is that a variant with another altitude is at an unrelated phase
from its baseline, so pairing helps it less.

Churn was drawn as one sequence for the fleet, so one more satellite changed every fault. A study now draws it for each satellite
by name. `overfly generate churn` is as it was, so that a seed still gives the faults that tests and benchmarks were measured with.
The other figures on this page are from before both changes.

## On paper against simulated

Of the 15 runs, with 60 jobs each and no faults, the p95 on paper was 0.07% over the simulated one at the median, and
from 1.3% under to 5.2% over. The p50 was from 5.0% under to 8.5% over. With so few jobs a percentile is one job's
latency, and one different plan moves it. The means over the seeds were closer: a p95 of 59.1, 56.2 and 43.7 minutes on
paper, and 58.8, 56.2 and 43.6 simulated.

On Kestrel's reference day without faults, the p95 is 59.1 minutes on paper and 59.9 simulated, which is 1.3% apart. It was 59.3
simulated before the simulator's planners were given more mission time (`simulation-speed.md`).

## Dask, with a process for each run

We took Dask, and did not try Ray. Dask is pure Python, starts from two commands, and has mutual TLS built in.

| where a run could go | |
|---|---|
| in a worker's thread | It holds the GIL, so heartbeats stop. It cannot be interrupted, and it may fork among threads. Not tried. |
| in a worker process for each core | The same for heartbeats. Dask's worker processes are daemons, which may not start `multiprocessing` children. Not tried. |
| in a fresh process, which a worker's thread waits for | Chosen. A crash costs one run, a cancelled run is killed, and memory comes back. |

A fresh process must load the planner, and plans the contacts again. A swarm's seed takes under a second, so seeds go in
batches: 60 of them on one core took 46 s, against 45 s with the process pool that the swarm had, with the same totals.

With the runs in processes of their own, a local cluster needs no worker processes at all. Its scheduler and worker talk
through memory, so there is no port for another user to send code to, and no need for temporary keys.

A run is sent only when a core is free, so that none waits behind a long one. With 48 calls that slept for 2, 4 or 16 s,
on four workers of three threads, 11.5 of the 12 were busy until the last call started.

A worker that is killed closes its connection, and its runs move at once. One that we froze with SIGSTOP was given up
after 96 s, with `worker-ttl` at 60 s, and the study then finished on the other. Dask's default is five minutes.

## A hundred days on seven machines

`examples/kestrel-study.toml` ran on seven machines of eight cores, with an eighth as the scheduler, over mutual TLS. We destroyed one
worker when 54 runs had finished. Its runs started again on the others, and all 100 finished.

The runs took 68,674 s between them and the study 1,892 s, which is a speed-up of 36.3 on 56 and then 48 cores. Most of the rest was lost at
the end: a run takes 11 minutes, so with only two runs for each core the last few ran almost alone.

## What went wrong

- The time left was never shown as less than one run's length, so it stood at 11 minutes for the last 17. Once every run has started,
  the line now says just that.
- With `tls://` and no key, or `tcp://` and a key, Dask's client is left half started. The command then hung for 30 s as it
  ended, and printed a traceback. The address and the key are now checked first.

## What is left

- The seeds of a variant each work out the same contact plan.
- A run that never ends is not timed out.
- Any edit to Overfly's source, even to a comment, makes the kept runs unusable. That errs on the safe side.

## Which helps Kestrel most?

[`examples/kestrel-study.toml`](../examples/kestrel-study.toml) sets a third crosslink terminal, four more stations and
processors twice as fast against Kestrel as it is. Each of 25 seeds is a whole day of 9,000 jobs with 5% churn, on a map
of its own, which makes 100 runs. These figures are as of `eaff814`, before seeds varied the orbits' phase.

```sh
overfly study examples/kestrel-study.toml --scheduler tls://HEAD:8786 --out out/kestrel-study
overfly study examples/kestrel-study.toml --quick --churn 0 --seeds 5     # a first look, on one machine
```

| fleet | p95 latency, min | change, with its 95% interval | p50 latency, min | jobs refused |
|---|---|---|---|---|
| Kestrel as it is | 80.3 | | 39.6 | 96 |
| a third terminal | 73.7 | -6.6 (-7.0 to -6.1) | 37.0 | 96 |
| four more stations | 78.5 | -1.7 (-2.1 to -1.4) | 38.4 | 96 |
| processors twice as fast | 66.0 | -14.3 (-15.2 to -13.3) | 27.1 | 96 |

![The p95 latency of each fleet, and its change seed by seed](../docs/images/kestrel-study.svg)

**Faster processors help most.** They take twice as much off the p95 as a third terminal, and eight times as much as four more
stations. Each of the three helped on all 25 maps. None of them changes how many jobs are refused, which is about 1%; none adds
a camera either. These maps are harder than the reference day's, whose p95 was then 67 minutes.

The study took 32 minutes on seven machines of eight cores, though one of them was switched off half way. One run after another, it
would have taken 19 hours.
