# Lone pieces on the ground

## The problem

Three of 600 new seeds of the swarm broke promise 2. In each, a piece lost its copy in orbit and then had one site for 45 to 98 minutes.

| seed | what happened |
|---|---|
| 10000400000550 | The one `Forward` to the job's other site was lost in noise. Nothing confirms a forward, and the next offer came after 1,800 s and could be lost as well. |
| 100002000000274 | The job's other site took 30 s for each sync, and was 45 minutes behind. The third site was well, and was never asked. |
| 100000056000477 | The same, for 98 minutes. |

Two known issues had the same root: the only site that ran gave nothing to a plain station, and slow disks at all sites left pieces alone for hours.
The leader takes all stations for one holder, `GROUND`, and a station never learned whether its piece had got anywhere. So nobody knew that a piece was alone.

## What was built

A station believes in another copy for 600 s after the last word of it, as a satellite does for longer. Then it offers the piece to one station at a time, sites first, until one confirms it.
A plain station may fetch only what is being offered to it. Fleets with `[ground]` are left out, since their lines have custody signals.

| option | result |
|---|---|
| Confirm every forward | Not built. It doubles the messages for each piece of the main job, for pieces that are mostly gone within minutes. |
| Offer to ever more stations at once | Not built. On a narrow uplink, up to 13 stations would fetch the same backlog. |
| One station at a time, for 180 s each, with a queue of its own for lone pieces | It fixed all three seeds and both known issues. At 500 bytes a second, with batches of 1 MB, it queued 6,699 s of copies where 2,977 s were queued before, and failed `test_slow_networks.py`. |
| The same, with one queue for each sender, and a turn of 420 s for a station that has fetched once and said no more | Kept. It queues 3,722 s there. |
| Turns by a counter into the list of stations | Wrong. The list changes when a site falls silent, and a healthy site was skipped. The turn now goes to whoever has waited longest. |

## One sync for many pieces

A site fetched one piece, synced it, and fetched the next. A write that was too late cost two more syncs.

| 20 pieces | syncs before | after |
|---|--:|--:|
| pushed while the site was busy | 20 | 1 |
| fetched | 20 | 1 |
| fetched by a site whose syncs are too slow for the deadline | 60 | 3 |

A batch of 1 MB doubled the duplicates on a slow network, so it has at most 256 kB. Larger pieces have files of their own, each with its own syncs, and gain little.
Putting every pushed piece off for one turn of the loop cost each product 2 ms and a timer. Now only a piece that has already waited does.
Pieces from orbit still have a sync each. They must be durable within 10 s of their last byte, so none can wait for another.

## The metric

Each node counts its own pieces that have sought a holder in vain, and says so in its telemetry or heartbeat. The shards' tables would have cost a walk through every job, and cannot see inside `GROUND`.
The age is that at the last report, and is not run forward. Otherwise one lost report would raise the alert.

## Deletes that came back

In daylight under churn the stores of a simulation never emptied, since each reboot brought back the last pieces that a satellite had released, and it copied them to its neighbours.
My first guess was that real disks did the same. They do not: a real node syncs in every round, and the store had silently relied on that. It now syncs a minute after a delete, which on a real disk finds nothing to write.
Hours 27 to 30 of the day in daylight had run to the limit of 12 hours and failed the check. They now end with empty stores, and pass it.

## An oversize piece from another station

The receiver of two senders' turns interleaved them, so an oversize piece and the next one were both late. The oversize one lost its slot, and the other might, with no cause that its sender could know.
The receiver now lets the earlier piece end first, as a sender does. If the next still loses its slot, its sender says so, and the receiver logs the cause.
The oversize piece is not yet stored there at that moment, so the event names its `sender`, and the check looks for the output at that station.

At first a sender told of every lost slot. Those messages shifted the random delays of `test_sites_that_are_paused_again_and_again...`, which then failed: a spare for a copy that was only thought lost took its own job's slot, and the repair was for no lost pass.
That weakness is older. Before any of this, the test failed on two of eight other seeds. A sender now tells only where the receiver has said that it was pushed, which also spares stations that lag.

## A repair that starved

Of 400 new seeds from all families, 100002048031061 broke promise 1, before these changes as after. A site lost its disk at 715 s, and not one product was copied until 12,000 s.
A repair that is behind keeps new bookings off the lines. But it ranked below the data of jobs that had lost their slots, and lags made more of that than the lines carried.
A copy for a site that is behind now goes first in idle time. Once the site has had its share, copies wait again. Slots still come first.

## The main job

Hour 13 of the reference day under churn, with 539 jobs, one run each on a busy machine: p95 59.0 min before and 58.6 after, and 288 s of CPU against 240. The run before went on for longer.
