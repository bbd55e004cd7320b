# Shorter first plans

Figures are on paper (the loop of `benchmarks/paper_day.py`, on Kestrel) unless they say churn. Waits are p50 / p95 /
p99 in minutes. *Band* is the mean from the 92nd to the 97th percentile. One run each: in the band, under half a
minute is noise, and in the p95 of urgent jobs, three. Planning times are from a host that was busy.

## Result

| workload | | wait | urgent p95 | refused | TB | planning p50 / p99, ms |
|---|---|---|---|---|---|---|
| reference day | before | 38.0 / 64.7 / 88.4 | 65.1 | 0 | 113.7 | 13 / 81 |
| | after | 37.6 / 63.4 / 88.8 | 58.1 | 0 | 105.8 | 16 / 118 |
| seed 21, not tuned on | before | 38.6 / 115.1 / inf | 116.7 | 1.1% | 114.1 | 14 / 130 |
| | after | 38.5 / 98.8 / inf | 81.7 | 1.3% | 105.5 | 17 / 138 |
| seed 22, not tuned on | before | 39.8 / 69.3 / 81.7 | 67.8 | 0 | 114.9 | 14 / 78 |
| | after | 38.8 / 67.5 / 82.6 | 60.1 | 0 | 107.6 | 16 / 131 |
| `day-double`, hours 10 to 16 | before | 72.6 / 140.8 / inf | 112.9 | 2.0% | 81.5 | 16 / 160 |
| | after | 67.4 / 115.1 / inf | 89.0 | 2.7% | 78.5 | 20 / 151 |

The aims are not met. The reference day is far from 50 min, and urgent jobs are at 0.92 of the whole there (0.77
at twice the load). A generated day of 24,000 jobs (seed 13) had 13% refused in hours 11 to 16, its peak.

## Where the wait comes from

Hours 11 to 16 of the reference day, with the tolls of that time (0.3 and 10 s a hop).

| what if | wait | band | TB |
|---|---|---|---|
| nothing changed | 41.5 / 64.6 / 82.9 | 64.2 | 32.9 |
| other jobs took no crosslinks | 39.8 / 63.9 / 84.3 | 63.0 | 34.5 |
| no passes | 41.2 / 64.9 / 82.5 | 64.4 | 33.3 |
| no cameras | 41.4 / 61.5 / 70.9 | 61.0 | 32.5 |
| no processors | 32.6 / 53.4 / 71.3 | 52.8 | 32.6 |
| nothing at all | 27.7 / 45.7 / 59.1 | 45.3 | 31.8 |
| four terminals: a yardstick for pointing on demand | 35.2 / 56.8 / 75.1 | 56.8 | 33.9 |
| no guard times at all | 38.3 / 59.9 / 76.7 | 59.9 | 33.1 |
| pieces of 125 MB (18.8 nodes a plan, against 16.1) | 41.7 / 65.2 / 80.7 | 64.3 | 34.7 |
| pieces of 500 MB (13.6 nodes) | 42.3 / 66.2 / 83.2 | 65.3 | 31.4 |
| turns of 240 s at antennas | 41.2 / 64.3 / 82.5 | 63.7 | 33.1 |
| contacts of at most 240 s, no extra cost | 41.7 / 66.1 / 86.4 | 65.1 | 32.6 |
| 14 neighbours, no discount on repeats | 41.6 / 64.5 / 82.4 | 64.3 | 33.3 |
| discount 0.3, extra cost 1,000 s | 41.9 / 65.4 / 86.2 | 64.7 | 33.1 |
| 30 trials of 100 ranked, twice the slots | 41.0 / 63.6 / 81.0 | 63.2 | 32.6 |

Singly, in the band: no hop guard gains 1.2, no order guard 0.8, and contact guards of 2 and 4 s gain 1.4. They were
left alone, since only runs of real processes can price them. The contact plan's tuning hardly matters.

There are two tails. Large jobs anywhere wait for processors. And over the hottest place, which has 5% of the
reference day's jobs and 7% of seed 11's, every camera that passes is full at the peak. There only the order helps.

## Kept: prices on processors

`planning/prices.py` reads from the ledger where cameras are booked, and prices each satellite's processor by the
demand that it has yet to cross. Captures and joiner are chosen by delivery plus tolls. *Patience* multiplies the
tolls of a job that will be quick anyway. A job that expects over 40 min gets twice the trials.

Hours 9 to 17 on paper, and two slices simulated with churn (hours 10 to 13 and 14 to 17, 3,037 jobs; *tail* is the
mean from the 92nd to the 98th percentile, and two minutes of it are noise). Tolls are 0.6 and 30 s a hop.

| processor toll; patience | paper band | TB | churn: wait | tail | crosslink TB |
|---|---|---|---|---|---|
| before | 67.7 | 47.6 | 43.1 / 84.5 / 104.9 | 84.9 | 41.7 |
| 2.5; 3 at 25 min, to 0.5 at 50 | 64.4 | 45.5 | 43.7 / 84.9 / 113.2 | 86.1 | 40.6 |
| 2.5; 2 to 0.2 | 63.2 | 49.4 | | | |
| 3; 2 to 0.25 | | | 43.2 / 84.6 / 111.2 | 85.9 | 42.3 |
| 2; always 1 | | | 42.5 / 85.7 / 114.2 | 86.1 | 39.7 |
| 3; 2 at 20 min, to 0.7 at 40 | | | 41.9 / 81.6 / 111.1 | 83.4 | 41.2 |
| **kept**: 2; 3 at 15 min, to 1 at 35 | | | 42.2 / 82.5 / 108.8 | 83.3 | 38.0 |

What is best on paper gains nothing under churn. Most likely it slows the middling jobs, and with a repair those
become the tail. The kept setting is the best of six noisy runs, so only its saving of data is sure. It refused 3 of
those jobs, for want of cameras or processors, where none were refused before.

## Kept: an express lane

It has since been made to follow demand: see `storage.md`.

`planning/express.py`: where cameras are booked far ahead, large jobs leave 60% of overflights and small ones 10%,
until 15 min before each. Seed 11, hours 9 to 17:

| variant | p95 | urgent p95 | refused |
|---|---|---|---|
| no lane | 133.9 | 142.0 | 1.0% |
| large from 1.2 to 1.5 looks; 70% left | 128.6 | 129.2 | 1.1% |
| large from 1 to 1.3 looks; opens from 50 to 85% booked | 118.0 | 113.1 | 1.2% |
| **kept**: large from 0.7 to 1.1 looks; opens from 40 to 70% | 90.4 | 81.7 | 1.4% |
| the same, but a job that would be refused may use the lane | 138.4 | 142.7 | 1.1% |

So the lane costs refusals, and cannot be had without them. Judging the queue by the *next* half hour opened it too
often: the reference slice's p99 rose from 81 to between 85 and 90 for no gain.

## Lost: handing raw tiles to a free neighbour

Built in `db10595`, removed in `4f4fa46`. For slow jobs, each overflight could send two raw tiles to another processor.

| | band without | with | TB without | with |
|---|---|---|---|---|
| reference, hours 9 to 17 | 64.4 | 62.8 | 45.5 | 49.3 |
| reference, hours 8 to 20, the lower tolls | 63.4 | 62.5 | 76.4 | 82.6 |
| `day-double`, hours 10 to 16, the lower tolls | 126.9 | 136.0 | 95.7 | 110.6 |

Less patience alone gives 63.2 for 49.4 TB. At the median rate a raw tile takes longer to send than to process.

## Wrong guesses

- *Prices would win back most of the 11 min that processors cost.* They win about two. Jobs of up to six tiles bring
  a quarter of the work, so those that can yield have little to give.
- *Satellites kept for urgent jobs everywhere would make them quick.* With a quarter of all overflights kept until
  5 min ahead, their p95 went from 55.1 to 55.6 and everyone's from 61.7 to 69.8. Routine trunks could still use
  those processors. Three quarters of routine is about what a job gets alone on the fleet.
- *A lane that widens smoothly with a job's size would do.* Middling jobs fill it. Seed 11 gained only once the step
  was steep.

## Not tried

Splitting a diamond's mosaics over two satellites (they would then have to meet, at nearly their inputs' size);
handing over masked tiles; putting a quick job's steps off until its satellite is over the ocean.
