# The tail under churn

**The problem.** Churn took the p95 wait from 64 to 84 minutes. The trials in `repair.md` had about 2 min of noise,
which was as much as any one idea gained, so they could not say which ideas were good.

## How it was measured

Slices of about three hours and 1,500 jobs were simulated, each with its own 5% churn: 20 from the reference day, and 12
from three generated maps. In a *sweep*, 12 to 30 settings were each put at one of two values at random, in 192 or 288
slices, and a linear fit gave the effect of each. That measures the *tail*, the mean wait from about the 91st to the
98th percentile, to a standard error of 0.2 to 0.25 min for every setting at once. Figures marked * compare two whole
configurations on 16 slices, and have about 0.7 min of noise. All are minutes of tail; less is better.

## Result

| 20 slices of the reference day | wait p50 / p95 / p99 | planning p50 / p99, ms |
|---|---|---|
| before (12 of the slices) | 41.4 / 81.5 / 109.3 | 7 / 54 |
| smaller guards (`guards.md`), and the other changes of that day | 39.8 / 76.9 / 102.6 | 9 / 71 |
| and all that is kept below | 39.4 / 73.9 / 98.9 | 11 / 115 |

On the generated maps the last step took p95 from 91.7 to 87.5. At twice the load it gains nothing: the new tolls gave 161
against 158 with the old, on seven slices.

## Kept

| change | effect, in each sweep that had it |
|---|---|
| a repair counts its tolls for 0.35 | -0.8 (from 1 to 0.4), -0.6 (from 0.8); +0.2 on to 0.1 |
| a job that expects 65 min counts them for half | -0.4, -0.5 |
| more trials: 8 and not 3 | -0.5 (to 12), -1.4 (to 16), -0.6 (from 4); +0.4 on to 24 |
| trials go on to estimates 400 s behind the best | -0.8; nothing more at 900 s |
| a processor toll of 3.5 and not 2 | 0.0, -0.4, -0.4; urgent jobs -1.3 to -1.9 |
| a backup must end the exposure 20 min sooner, not 10 | -0.9 (to 25 min), -0.7; a tenth less data. Nothing more at 40 min |
| 14 neighbours in the contact plan and not 8 | -0.4, -0.9; nothing more at 24* |
| an extra cost of 30 s a crosslink and not 300 | -0.7, for a tenth more contacts |

The last gains nothing on paper in fleets of 26 to 160 satellites (mean waits within 0.4 min, for 11 to 16% more
contacts), so those keep 300 s. The tolls on hops and air time moved to 15 s and 0.7, which is within the noise.

## Lost

They are in `4ffe908` and `8fc1064`, behind switches, and were removed in `0f03cc3` and `efa7525`.

| idea | effect | why not |
|---|---|---|
| a toll on each relay that the job does not yet rely on | -0.1 in routes and -0.5 in the choice of joiner; then +0.5 for both | see below |
| a second try at each shipment, with one route for the whole tile | -0.4 | twice the searches |
| whole-tile routes only | +2.0 | |
| a spare route for each tile of a large job, by other relays | +1.9* | a quarter more data |
| a joiner chosen by how late a tile would be if sent again | +0.6 | |
| the best two joiners tried again with other gathering times | -0.4, -0.5 | a quarter more planning time |
| a node is down on one witness's word | -0.5, -0.2 | a missed window would re-plan jobs that never used it |
| planning a set-back job afresh every few minutes | -0.3, -0.1, +0.3 | |
| pieces of 125 MB | +0.6* | half as much CPU again |
| crosslinks weighed by crossing tracks, or by range | -0.2, +0.2 | |
| crosslinks placed to leave fewer idle slivers | -0.4, -0.1 | the contact plan takes much longer to make |
| crosslinks in fixed slots of 130 s, matched slot by slot | -0.7 to -1.5*, in four variants | 46% more contacts; see below |

## Lost: putting off a repair

Three faults in four are reboots, so a relay that is down now is often back before its hop. A repair that would delay the job
was put off until just before anything was to set out for that node, and for 21 min at most. It is in `7044d6d`, and was
removed in `d53e4eb`.

| | tail without | with | repairs a job |
|---|---|---|---|
| 4 slices, put off until the hop itself | 72.0 | 72.9 | 0.44, 0.40 |
| 16 slices, the best of four variants | 74.8 | 74.2 | 0.49, 0.43 |
| that variant, simplified, on 20 slices with fresh churn | 78.2 | 78.4 | 0.49, 0.44 |

The gain did not survive fresh data. Most likely, planning again on good news already wins back what can be.

## Wrong guesses

- *A job is fragile because its pieces scatter.* A job of nine tiles or more used 16 relays, and a toll halves that. But
  the time lost to relays fell only from 10.3 to 9.2 min, and first plans got as much slower. The relays that are
  easy to do without were also easy to repair around. The toll does save an eighth of the data.
- *The contact plan hardly matters.* That was true on paper. Under churn, what counts is how many other ways there are.
  With a third terminal the p95 is 64.1 and not 73.9, and relays cost 2.6 min and not 8.1. So hardware could bring the
  aim of 60 within reach, where no planner that we built does.
- *The express lane pays everywhere.* On the reference day it is worth 0.4 min and refuses 5 jobs in 10,000. On the maps
  with a hotter place it is worth 4 min, and doubles refusals, to 0.7%. Those places get more captures than their cameras
  can take: on paper, every look there is full all afternoon, with or without the lane.

## What to try next

Slots and tighter storage bookings were next, and have been built: see `slots.md` and `storage.md`.

With both in, 24 settings were swept again in 384 slices, to a standard error of 0.12 min. None gained more than 0.2. The six
most promising changes, together, on 64 slices with fresh churn, gave a tail of 72.5 against 72.4, for 8% less CPU, and were
not kept. So the settings are on a plateau, and the rest of the way to 60 min needs another design. On the reference day the
slowest jobs' first plans take 62 min, and repairs add 8.

Not built: pointing terminals on demand, and moving a small job's steps aside for a large one that comes later.
