# Expiry, deletion and full disks

**The problem.** Nothing could be removed. The scrubber would have fetched a deleted copy back, and the archive, which says that a job has a product, never changes.

**Options.** These were weighed on paper, and only the last was built.

| option | trouble |
|---|---|
| A key in etcd for each removed product | etcd then grows with every job, which the archive exists to prevent. |
| Rewrite the job's record | An ended record would change under the archiver and the leader. A quick deletion would hide the delivery from a webhook. |
| A tombstone for each expired product too | A first policy on ten million jobs would be ten million writes. |
| **A tombstone beside the record for a deletion, and one horizon for a policy** | There are two writes, but one field, `removed`, shows both. |

A tombstone travels as a job does, so it needed no new message and no new rule of replication. Each site thins its own copy of an expired segment, which keeps its old digest.

A standing order's comparison looked like a reason to pin products. But no job reads an earlier product, only where and when it was captured. So an expired job keeps
its captures, and nothing is pinned. A pin would also have let one monthly order hold up a horizon.

**Measured** with `python -m benchmarks weeks --days 10 --keep-days 2`: the small fleet, simulated, with 300 jobs a day. The check passed.

| day | 1 | 2 | 3 | 4 | 7 | 10 |
|---|--:|--:|--:|--:|--:|--:|
| products, MB | 8.8 | 29.0 | 40.8 | 39.4 | 34.0 | 36.7 |
| archive, MB at each site | 0.32 | 1.34 | 2.04 | 2.28 | 2.68 | 3.48 |
| records, keys | 117 | 171 | 222 | 255 | 395 | 544 |
| records, kB | 107 | 124 | 127 | 113 | 111 | 126 |
| memory of all stations, MB | 42.5 | 48.1 | 50.4 | 51.9 | 57.0 | 62.6 |

So an expired job keeps 0.7 kB of about 3.4 kB, since its key and its status must last. The records gain one digest for each segment.
The pieces that stations keep of failed jobs do not expire.
The growth in memory is mostly the simulator's: over two days, 2.8 MB of it hung on its queue of timers, which the benchmark reaches through the cores. The next largest part was 0.3 MB of incidents.

**Bugs on the way.** A restore did not read tombstones that were still in the records. An accepted loss took a segment with only tombstones for empty, and gave it up.
The clients of a run asked for ever after a 410.

**Full disks.** Sites tell their spare room in their heartbeats, and the leader holds it against the products of all jobs under way. At first the alert asked only whether those fit.
That missed the usual state of a full disk, which has room for less than one more product, so it now asks about a job like the latest.
On a real file system of 1 GB that was filled and emptied from outside, admission stopped after 0.3 s and resumed after 0.5 s. The job under way was delivered, and no node failed.
