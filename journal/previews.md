# Previews

A product takes about 40 minutes at the median, though its first capture is taken after 6. A preview is a thousandth of a capture, sent down at once.
The target was the first preview within 25 minutes at p95, with the product's p95 no worse.

## The design

- **It travels as a control bundle with a modelled size.** That reuses routing, rerouting and the wire format. Previews wait in a list of their own, so they crowd out no command.
  They count against the satellite's store, and cross in no hail.
- **It is signed with the capture's warrant.** The signature of telemetry would let any satellite show a picture for any job, and only the leader reads it. A one-piece `Piece` could have been replayed as the capture itself.
- **It goes from the station to two sites that do not lead,** which keep it in memory: 128 MB each, with the oldest dropped first. The job records have only the flag.
  On a disk, previews would have needed a part in salvage, backups, the disk account and deletion, all for data that may be lost.
- **Every answer follows a read of the job's record,** as for the product. So deletion, expiry and ownership have no second rule.
- **It has only the pixels that lie wholly within the outline.** A product includes the pixels that its outline passes through, but a preview's are 30 times as wide, and a scene's are averaged.
- **`preview` is no part of a fingerprint.** Ordered areas now ask for it by default. Otherwise an order that was sent again across the upgrade, or a part that the desk was still submitting, would have found its own key taken.

## How it shares a link

These are hours 12.5 to 15 of the reference day with its churn, simulated: 1,351 jobs and about 9,050 captures. Times are in minutes, with one figure for each seed from 0 on.

| | first preview, p50 | first preview, p95 | product, p95 | from capture to site, p50 / p95 | CPU, s |
|---|---|---|---|---|---|
| no previews | | | 62.3, 62.9, 63.9, 63.9 | | 526, 569, 529, 526 |
| only while the link is idle | 8.9 | 25.9 | 64.2 | 2.4 / 9.3 | 561 |
| **also ahead of pieces that are early** | 8.2, 8.3, 8.2, 8.3 | **23.4, 23.4, 24.9, 23.8** | 65.5, 65.0, 63.9, 63.7 | 1.8 / 6.5 | 596, 642, 571, 554 |
| the bound: the same captures, with no queues and no faults on the way | 7.1 | 21.8 to 23.4 | | 0.9 / 3.0 | |

The first form was to use idle time only, and it missed the target. A preview then waits for minutes behind the pieces of its own capture, which leave by the same link.
Pieces mostly go a little before their slots, and a preview needs about a quarter of a second. So it now goes first whenever every queued piece still ends within its slot.
It never goes ahead of a piece that has no slot, such as a second copy, nor on a link that is below its rate. The first form is what remains if `Pacer.spare` gives no time while a piece is on the air.

**The product's p95 is 1.3 minutes higher on average, and these runs cannot tell that from chance.** Messages between stations share one random generator, so any further message makes a run go its own way.
With idle time only, and the previews dropped at the stations, the first 50 minutes of seed 1 had the same 23,758 events of plans, steps and pieces as without previews. So the 64.2 in that row is one more draw without any effect.
In the final form a piece can be later than it would have been, though never later than its slot. Whole days would settle whether that shows.

The first capture itself is at 21 to 23 minutes at p95, so little is left to gain on the way down. Of the previews, 0.2% were lost. They add about 0.15 TB to the 17.8 TB that the slice moves.

## A wrong guess

The leader was at first never asked for previews, to keep them off its loop. When the leader and one keeper were lost together, the other keeper came to lead, and its previews vanished.
The leader's heartbeat now says when it last took one, and it is asked only about jobs that are older than that.

## A cut is not a partition

Seed 1100000102007466 was listed as a bug: a site that was cut off logged `previewed`. It was not cut off. The swarm writes a cut of some links into the record as a whole partition, and that site still had the job records, and was even elected meanwhile.
The swarm now drops that one complaint where the simulated records did answer at that site and moment. The check is unchanged.
