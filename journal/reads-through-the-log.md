# Reads go through Raft's log

## The problem

etcd from 3.4.20 to 3.4.41, and from 3.5.0 to 3.5.27, repeats a slow ReadIndex under the same id (its issue 20418). A leader that wakes from a pause can then take a late answer to an old
heartbeat as the confirmation of a new read, and answer from before a write that its successor has acknowledged. That showed in 11 of 44 staged pauses. Promise 4 and the fence
before deletions rest on those reads.

## Options

| option | verdict |
|---|---|
| accept only fixed releases of etcd | No distribution that Overfly installs from has one. |
| an entry in the log for each read | Right, in 60 of 60 staged pauses, but a synced write at every site for each of up to thousands of reads a second. |
| one entry for all that wait, and the next only once it is back | Not built. An entry that a change of leader loses would hold up every later read for its whole timeout. |
| **one entry for all that have gathered, whatever is under way** | Chosen. |

The entry, a *barrier*, deletes an absent key. It changes no revision, and no site's Python sees it. The status reads had a gathering of their own, which this replaces.
A site's check of its quorum still uses etcd's own read, since no answer rests on it. The list of members before a removal does not.

A trap: a checkpoint can be written only at a commit, and the log is cut short only at a checkpoint. So an idle fleet's barriers would have grown the log, and the time of each
scrub, for good. One barrier in 500 is therefore an empty commit, and 5,000 entries make a checkpoint due.

## What it costs

`python -m benchmarks status_reads`, on 32 cores with nothing else, three alternating runs of 8 s for each rate. The figures are medians, with the range of p99. CPU is that of five API processes and their etcds.

| reads a second | p50, ms | p99, ms | a submission, ms | CPU, cores |
|---|--:|--:|--:|--:|
| 10, before | 4.7 | 73 (58 to 84) | 32 | 0.7 |
| 10, after | 8.2 | 71 (70 to 141) | 44 | 1.0 |
| 400, before | 4.1 | 6.6 (6.3 to 8.5) | 33 | 2.8 |
| 400, after | 7.1 | 27 (15 to 43) | 44 | 4.6 |
| 2,000, before | 12.0 | 71 (42 to 98) | 38 | 3.6 |
| 2,000, after | 12.1 | 38 (21 to 42) | 49 | 4.7 |

Two of the three later runs waited 15 and 32 s for the host's CPUs, and one of the earlier ones 11 s. Gathering for 5 ms in place of 10 took 5.1 cores against 3.3 at 2,000 reads a second, in one run each on a busy host.
The cost probably lies in Raft's messages, which pass through Python's tunnels. That was not profiled.

`test_a_paused_etcd_leader_gives_no_stale_read_though_its_peers_answers_come_late` stages 30 pauses, and `tests/runtime/etcd/test_replica.py` has the rules of sharing.

## A roll call while all sites answer

An entry in the log takes about 17 relayed messages and five syncs. But a read need only see what somebody has been told, and a site applies a commit before it tells anybody.
So the highest revision that any site has applied is enough, and asking the other four for theirs takes eight messages and no etcd (`runtime/etcd/roll_call.py`).

It must be all of them, in one generation: the only site that has applied a commit may be the one that a majority leaves out. If one does not serve, or takes over 0.1 s, the read goes
through the log as before, and so do all reads for the next 2 s. So a frozen site delays a few reads by 0.1 s, and sites that are further apart than that gain nothing and pay it every few seconds.
A site of release 0.2.0 does not answer, which has the same effect. [The cost of the records](cost-of-the-records.md) has the gain.

These are medians of three alternating runs of `status_reads`, of 6 s for each rate, on four cores of a shared host. The later runs also have that page's two smaller changes.

| reads a second | p50, ms | p99, ms | a submission, ms | CPU, cores |
|---|--:|--:|--:|--:|
| 10, through the log | 5.5 | 34 (30 to 140) | 53 | 0.52 |
| 10, by roll call | 2.0 | 47 (38 to 50) | 54 | 0.31 |
| 400, through the log | 5.4 | 21 (17 to 25) | 56 | 2.11 |
| 400, by roll call | 1.7 | 13 (12 to 13) | 40 | 0.69 |
