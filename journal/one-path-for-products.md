# One path for products, and for lines

**The problem.** A small product was one blob and a large one a set of parts, and each had its own way to be summed, stored, verified,
mended and downloaded. A fix for one kind had often been missed for the other: the copy that was read back, and the pieces that
stayed until then, are two of those. In the same way `fleet.ground` was tested on 21 lines of `ground/`.

## Products

| option | verdict |
|---|---|
| Give every product a part for each piece | It is the least code. But a small product would take a row and a round trip for each piece, where it took one. Not built. |
| Give a small product one part, in the rows of a large one | It needs a checksum that old disks do not have, so an upgrade would have to read every product. Not built. |
| **Give it one part, which lies in the row of its entry** | Chosen. No byte on a disk moves, and no record changes. |

`ground/products/parts.py` alone knows where a part lies, and answers a read with bytes or with `ABSENT`, `CORRUPT` or `UNREADABLE`.
`loose.py` sums pieces a part at a time, so a small product is still summed within one turn of the loop. Mending, the job service and
downloads have one path each.

Sixty jobs of the tests' `chain` on the five-site fleet, simulated before and after:

| | before | after |
|---|--:|--:|
| mean wait, s | 989.35 | 989.35 |
| messages between stations | 12,702 | 12,702 |
| reads, writes and syncs of disks | 2,443; 2,317; 1,072 | 2,443; 2,317; 1,072 |
| SHA-256 sums | 1,048 | 963 |
| calls of functions, whole fleet | 3,584,025 | 3,633,457 |

**What was kept.** A few bytes are still sent in place of an offer, since that saves a round trip on the last piece of every job.
Parts that a repair brings are still *unchecked* until the copy has matched its checksum. That looked needless once makers signed their
pieces. But a maker that has been taken over can sign a second version after the delivery, and only this keeps it from clients.

## Lines

An unlimited line has an infinite rate, so data takes no time on it. The limits that told the two kinds apart now follow from that
time: copies come together as long as they fit one turn on the line, and a client's deadline applies only to data that has had to queue.

Most other tests asked whether stations take commands and hold data under their own names. That is now a set, `Fleet.working_stations`,
which is empty without `[ground]`. Twelve seeds of the swarm logged the same bytes before and after.

There are still two classes of station. With one, every product of the main job would cross in turns, under custody, and every
station would send telemetry. That was not built, since the main job must be no slower.

## The phases of a delivery

`Collection` compared the time since a site's last gain with four limits, in five places. It now has the phases `AWAY`, `GAINING`, `STUCK`,
`UNREAD` and `STRANDED`, and a table of transitions. One limit has moved, to put them in one order: where lines are limited, a site
that has all the pieces and gives no checksum is suspected after ten minutes at the soonest, and no longer after 20 s of wall time.
Whether two sites have confirmed the product is independent of the phase, so `Confirmations` decides that.
