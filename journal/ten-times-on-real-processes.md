# Ten times Kestrel on real processes

The target is a whole day of 90,000 jobs on 4,800 satellites and 140 stations at speed 30, with 5% churn, checked. At its peak that is 44 jobs a
wall second. An [earlier try](many-machines.md#4800-satellites-at-their-peak) collapsed at speed 15, and we never learned what gave way first.

## Three times Kestrel on one machine

At `b885ac34`, the two peak hours of a day of 27,000 jobs, asked for speed 60, on 32 cores that other work shared.

- **It could not start.** The supervisor holds a socket for each node's port, so the fork server's channel had a descriptor past 1,024, which
  `select` refuses. No test had run so many nodes from one `run`.
- With that mended it ran at about speed 45 until the machine was full. The 1,440 satellites took 6.9 cores, the planners 2.2, the five API
  processes 0.8, the four shards 0.7 and the sequencer 0.6.
- The sequencer's profile was flat: 15% in writing to sockets, 10% in decoding, and 4% in committing plans.
- Once the machine was full, the sequencer's site missed its own passes, and a fifth of each site's time went on reporting its holdings again. We stopped it there.

## The question for many machines

By those figures ten times Kestrel needs more than 32 cores and 80 GB at its peak, and on one machine the clock slows for whatever is short, which hides the
cause. So: **when every kind of process has cores enough and the clock cannot slow, which single process fills its core first, at speeds 15 and 30, and does the
fleet recover from losing a tenth of its satellites and then its sequencer?** Ten machines of satellites make that tenth one machine.
