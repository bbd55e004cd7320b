# Ground records: etcd on disks that may be old or empty

The rules and the safety argument are in `src/overfly/runtime/etcd/rules.py`. This page says how they came about.
A recovery no longer writes etcd's log, and etcd no longer holds the records: see [damaged records](damaged-records.md).

## The problem

With one of three members behind, the leader killed and the third rolled back, plain etcd 3.4.23 lost 50 of 50
acknowledged writes and went on answering (`tests/cluster/test_etcd_rollback.py`). No marker on a site's disk can
tell it that the disk is old, so every restart is treated as the worst case.

## Decisions

**A seat is used once.** A returning site is removed, added as a learner and promoted. Dead voters are removed only
down to four of five, whose quorum is still three. Two other orders were rejected on paper. Removing every returner
at once leaves three voters, and then a write on two disks is acknowledged. Always promoting first leaves six, and
then a joiner's death with two sites down costs the quorum.

**Recovery needs all sites, and forks the newest log.** Waiting for all makes fencing unnecessary: a paused member
holds recovery up until it wakes and stands down. The price is that a lost quorum stays lost while any site is away.

**`--force-new-cluster` alone loses writes.** It keeps only entries up to the commit index on disk, which lags. With
that cut planted in our reader, three sites killed at once with one disk erased lost 2 of 1,526 acknowledged writes
at the third try. (A lone member showed no loss, so that test would have misled.) We therefore read the write-ahead
log ourselves, and write a new one with everything committed, new member and cluster ids, and the generation in the
term's high bits. Letting the second-newest log win instead lost 150 of 425 writes in the test for it.

**Peers are dialled through Unix sockets at the dialling site.** A proxy in front of each member would have to parse
HTTP to learn who calls. On the way out both ends are known, a silent site can be refused at once, and addresses stay
out of etcd's membership, so ports may change between starts. The relay's writes were about a tenth of the samples
in a profile of a loaded site.

**gRPC through aetcd's stubs.** The JSON gateway was not tried: it would put every value through base64.

## A wrong guess

We expected a join to cost a process start and a snapshot. Under load it took 8.0 to 8.6 s, and a restart of all five
26 to 32 s. A learner that is sent a snapshot misses its own announcement, and repeats it only after etcd's request
timeout of about 7 s. Restarting it once, when the snapshot is in, gave 2.4 to 3.7 s and 8.3 to 9.4 s on a busier host.

## Measured

`python -m benchmarks.etcd_speed`: five sites, 8 KB values, etcd 3.4.23, on 32 cores shared with other work (load
average 30 or more). For the second column, a delay was patched into the relay and the gate.

| | loopback | 80 ms round trip |
|---|---|---|
| writes and reads a second | 143 and 1,685 | 28 and 161 (the same clients) |
| write, p50 / p99 | 5.6 / 25 ms | 167 / 211 ms |
| read, p50 / p99 | 5.0 / 29 ms | 306 / 359 ms |
| longest gap at any site, leader killed or paused | 1.6 s | 1.7 to 1.8 s |
| a site's start to its first write | 1.8 to 2.4 s | 4.3 to 4.4 s |
| all five restart, until all write | 7.9 to 8.3 s | 13 to 15 s |

The gap is a client waiting out its 1.5 s timeout on the lost leader. On loopback a site used 0.35 to 0.44 cores,
its test clients included, and its etcd 0.5 to 0.8 cores and at most 168 MB after 80 s. A disk held 143 to 211 MB,
mostly etcd's log files of 64 MB each. Longer runs have not been measured.

`python -m benchmarks.etcd_torture --minutes 6`, with kills, pauses, partitions and spoiled disks:

| seed | sites | etcd | acknowledged writes | disks erased or rolled back | recoveries | lost or stale | slowest return |
|---|---|---|---|---|---|---|---|
| 11 | 5 | 3.4.23 | 71,009 | 44 | 15 | 0 | 8.7 s |
| 12 | 5 | 3.4.23 | 57,032 | 43 | 18 | 0 | 8.1 s |
| 13 | 3 | 3.4.23 | 28,787 | 39 | 37 | 0 | 4.9 s |
| 15 | 5 | 3.5.16 | 83,076 | 46 | 13 | 0 | 11.3 s |

## Writes that are too large

A leader resigns after any write that fails, since it cannot know whether the write happened. One valid job, with two layers
of 125 steps and a key of 1 KB, had a plan of 16.7 MB where etcd takes 10 MiB, and so deposed a leader at each try. A plan
repeats the key for every input: with a key of one letter the same plan takes 146 kB, and one for 60 tiles takes 61 kB.

Telling that error from the others in the writer would come too late, since the plan is in the ledger by then and later
writes may rest on it. Compressing the plan would leave it as large in the leader's memory and in its commands. So a plan's size
is checked before it enters the ledger. Two neighbours had the same flaw. A new leader read 250 jobs at a time whatever their
size, and a segment of the archive counted its jobs' histories but not their records.
