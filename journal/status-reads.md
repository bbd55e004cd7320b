# Status reads

## The problem

The target is 2,000 reads a second with a p99 under 50 ms, during the main job, without slowing admission. Each read
was a call to etcd, through FastAPI, on the loop that may also be ground control. The target was first
missed at the leading site, and is met since each site has a porter (the last section). All figures are from a 32-core
host that was busy with other work, and each is from one run of `benchmarks/status_reads.py`.

## What was done first

- **Reads share a round trip.** All that are asked for within 15 ms go to etcd in one transaction, which starts after
  the last of them arrived, so each is still linearizable. Admission does not wait for this.
- **A status skips FastAPI's routing.**
- **Admission lost a read.** The site that took a submission looked its key up, and then the leader did so again. Now
  the site does so only if it knows of no leader.
- **Watchers share one poll** of the records for each site, four times a second, and one encoding of each change.
- **The client tries the first site last**, since that one leads unless it has failed.

Ended jobs could be answered from a cache, as they never change. That was left out: a read costs little once it shares
a round trip, and "without a majority, 503" stays true without exception.

## How long to gather

The guess was that requests would cost the most, and that 5 ms was plenty. But 2,000 reads a second at one site took
51% of its core, and 400 a second at each of five took 26% of each: about 0.14 ms a read and 1.5 ms a round. A round is
a heartbeat among all etcd members, and their links pass through the sites' own loops. On the small fleet, at 2,000 a
second over five sites, with a load average near 100:

| gathered for | extra CPU, a site that does not lead | p50 | p99 | submission's p50, before and during |
|--:|--:|--:|--:|--:|
| 0 ms | 22% | 80 ms | 455 ms | 46, 243 ms |
| 5 ms | 20% | 31 ms | 150 ms | 40, 80 ms |
| 15 ms | 18% | 36 ms | 186 ms | 35, 84 ms |
| 25 ms | 13% | 27 ms | 79 ms | 32, 46 ms |

Only the trend means anything at that load. 15 ms was chosen because it leaves 35 of the 50 for everything else. With a
load average near 40, and 5 ms, five runs over five sites or one gave a p99 of 32 to 56 ms; the 32 was with 500 watchers.

## During the main job, on the site's own loop

Kestrel from 11:00 of the reference day, with its churn, at speed 120, and a load average of 41 to 46. All 104,000 reads
were answered 200, and none moved backward.

| 2,000 reads a second | p50 | p99 | submission's p50, before and during | speed during |
|---|--:|--:|--:|--:|
| at all five sites | 20 ms | 505 ms | 59, 224 ms | 102 |
| the same, with 500 watchers | 18 ms | 652 ms | 84, 210 ms | 103 |
| at the four that do not lead (`--site 1` to `--site 4`) | 19 ms | 58 ms | 184, 106 ms | 119 |

The last row's "before" still had the backlog of the row above. At this speed the leader's loop is half busy to begin
with, and its fifth of the reads took it to 70%, with bursts that slowed the clock.

## The porter

Each site now has a child process, its porter, which takes every HTTP request and keeps the etcd member. It answers a
status from etcd or from the archive on the site's disk, and relays everything else, so only the site ever says 404.
Moving HTTP alone would not have done: every linearizable read, at any site, is a round of Raft, and the links that
carry it passed through the leader's loop too.

The site reaches the records through its porter. A client of its own would have saved two hops, but then "this site may
answer" would be a flag shared between processes, and a call could land on a later seat than the one it was meant for.
This way `etcd/rules.py` holds unchanged, and gRPC, with its thread, has left the leader. Reads gather for 10 ms.

Kestrel on the reference day with its churn, at speed 120, 2,000 reads a second over all five sites. All 126,000 were
answered 200, none moved backward, and the clock was never slowed.

| hour of the day | load average | p50 | p99 | submission's p50 / p99, before | during |
|---|--:|--:|--:|--:|--:|
| 13, in a fleet that was still filling | 48 | 11.7 ms | 22 ms | 36 / 152 ms | 57 / 478 ms |
| 14, some of the jobs archived | 47 | 11.7 ms | 25 ms | 43 / 460 ms | 53 / 447 ms |
| 15, with 500 watchers | 48 | 12.7 ms | 33 ms | 46 / 312 ms | 63 / 508 ms |

The reads cost the porters about 0.85 of a core in all, and etcd 0.65. On this host, which had no core to spare, a
submission took 10 to 20 ms longer at the median. Watchers are still served by the site's own loop.
