# The fault check before 0.3.0

These runs were made on `8159f381`, on real processes, up to six at once on eight busy cores. Each was played once, with two to four minutes of faults.
The outside check's `slew` rule does not know of shared exposures, so records were also given to a judge that does.

| Run | Seed | Calls | Jobs | Faults | Unchanged judge | With shared exposures |
|---|---|---|---|---|---|---|
| plain, speed 10 | 71001 | 11,467 | 60 | 55 | `slew` (1) | held |
| ground, on hosts | 71002 | 5,588 | 104 | 51 | `slew` (7) | held |
| mixed | 71003 | 12,793 | 242 | 62 | `slew` (5) | held |
| flight | 71004 | 10,308 | 132 | 65 | `pause` (14), `slew` (25) | **`pause` (14)** |
| weather | 71005 | 8,740 | 135 | 65 | held | held |
| large | 71006 | | 100 | | no verdict: out of time | |
| upgrade from 0.2.0 | 72001 | 27,798 | 259 | 92 | `trail` (15) | see below |
| slow leader, with disks lost | 72002 | | 310 | | no verdict: out of time | |
| paced batch | 72003 | 8,976 | 256 | 16 | `refusal-is-final` (120), `sites-agree` (1,200), `slew` (8) | see below |

## A lost disk got every job refused

In `flight`, a site's folder was erased while the site ran. It could not measure its disk, and reported no room. For two seconds, submissions at other sites too
were refused with "the disk of singapore has no room". That was untrue, and a healthy majority should have served. Release 0.2.0 has the same code.

Such a site now reports no limit to admission, and still counts no free bytes for its own use. The fix has a unit test. The run was not played again with it.

## The upgrade

Eight hosts went from 0.2.0 to this release in turn, under load and faults in orbit. After each, sites were killed, paused, cut off or given spoilt disks, under leaders of both releases.
The level rose once the faults had stopped. The judge does not know the trail's new entry `level_raised`, and took it for a backup. A copy that allows exactly that entry finds that all 50 rules held.
Nobody else has checked that copy.

## What remains untried

The paced run proves nothing about pacing: all 120 jobs were admitted before the leader was first killed. Its first two broken rules come from the driver,
which neither recorded the batch's submissions nor asked the sites for its jobs at the end.

So this check has no verdict on paced batches through a change of leader, on old confirmations and tries turned away under a slow leader, or on large products.
Nor did it look at which sites new products go to.
