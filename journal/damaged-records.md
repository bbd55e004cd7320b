# Damaged records: etcd orders the commits, and the sites keep the records

The rules and the safety argument are in `src/overfly/runtime/etcd/rules.py`. This page says how 7 and 8 came about.

## The problem

etcd's write-ahead log has checksums, but its database file has none. With one bit of a job's key flipped in one
site's database, and the sites restarted in turn, the others copied that database and deleted their own. Every site
then had `job/qort-17` and no `job/port-17`. A flipped value, `deliveree`, spread in the same way.
`tests/cluster/test_etcd_damage.py` has both. A recovery also wrote etcd's private log format, for any version.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| a checksum in each value | It cannot show that a key is missing. And each member judges a transaction's expectations by the revisions in its own file, so one wrong revision makes that member skip a write, and then serve old values whose checksums are good. |
| the same, with a digest of all keys that each commit updates | Every commit would have to expect the digest. A distant site could then lose to a busy leader every time that it tried to write. |
| etcd's own corruption check | It compares members at start-up or now and then, so wrong answers come first. It does nothing when there is no quorum. |
| records in etcd, with a verified index of them in each site's memory | It works while the sites run. In a recovery, etcd would have to be started on each doubtful copy to verify it, and a start that fails does not say whether the copy is to blame. |
| **etcd as a log of commits, applied by each site** | Chosen. |

## What it is now

A commit is one value under one key, with a checksum. Each site follows that key, and judges the expectations itself.
A read asks etcd only for its revision, and is answered from memory. So no answer depends on the database file.

On disk, a copy is a checkpoint and the write-ahead log after it. Both can be verified without running etcd. A recovery
applies the log to the checkpoint and starts an empty etcd by ordinary flags, so the code that wrote etcd's log is gone.
The code that reads it stays, because the last acknowledged commits may be nowhere else. A journal of our own would
have cost every commit a second round of syncs. So only etcd 3.4 and 3.5 are accepted. Each joiner also finds a known
commit in its own log before it votes, which would expose a change of format before anything depended on it.

The price is that every site holds the records in memory, and that `etcdctl` no longer shows them. The archive keeps
them small. With 10,000 jobs under way at 8 KB each, writing a checkpoint took 0.67 s of a thread, verifying it 0.13 s,
and loading it 0.24 s.

## What was not obvious

- **The log's CRC leaves out a record's type.** One wrong bit turns a vote into an entry whose term is a member's id,
  and that log would win any election. The reader checks the type against the contents. A test flips every bit of a log.
- **It leaves out the lengths too.** With a high bit of a length wrong, a record reached into the zeros after the log, and
  passed for a torn write: all later commits were dropped with no alarm. The test of every bit had missed it, because its
  file was short and it did not ask for an alarm. A length must now agree with the one inside the record.
- **No checksum shows a missing end.** A log whose end is blank, whose last file is gone, or whose folder is gone before the
  first checkpoint, read as an intact older log. One rule covers all three: ten times a second the site notes how far it
  has applied the log, and a log that is shorter is damaged. The last tenth of a second still passes for a torn write.
- **A voter that is far behind is sent the leader's database,** and its own log then has a gap. It now refuses, and
  joins again as a learner with its old copy in hand.
- **A leader can run for long on a database that kills every joiner.** After such a join it hands over the lead.
- **Compaction first waited until there was no learner.** A site that kept failing to join would have let every
  database grow to its quota. It now holds back only what the present learner may need.

## Past the limit

At first the sites waited only if no copy at all was left. With three logs damaged or erased while the other two sites lagged,
they elected an old log: delivered jobs answered 404, and a revoked token worked. Now they count whole copies (rule 9).

- **The count must outlast a restart.** A damaged copy that is set aside for an older one leaves a mark in the one that is kept.
  The folder `damaged/` could not serve, since it stays after the repair.
- **Blank disks are a loss too.** Only `overfly host` on a new data folder marks its site as new, and the site drops the mark
  before it first serves. The mark is no flag that can be left on, and losing it only makes the sites wait.
- **The price** is that three erased sites stop the fleet even if the other two had everything. They cannot know that.
- **Going on from the old records as they are would have been wrong,** which we saw on paper. The archive would reuse the numbers of
  segments that the disks already hold, a job that had been delivered would run again, and a revoked token would work. So the
  winner first asks every site for its segments and products, and `ground/records/loss.py` mends the records in one step.
- **Readiness** had only asked whether a leader was heard, so replacing the sites in turn lost every product. It now waits for a
  complete round of the product scrubber among the sites that are up. That makes all sites unready after one fails, so load
  balancers got `/servingz`. Counting only a site's usual share would have kept them ready, but then the operator could take
  a second site while the products of the first had one copy.

## Measured

`python -m benchmarks.etcd_torture --minutes 5`, etcd 3.4.23, on 32 cores at a load average near 100. Damage is
flipped bits, cuts and deletions in about half of a stopped site's files, or in the database of a running one.

| seed | sites | acknowledged writes | stopped disks damaged | databases damaged | erased or rolled back | recoveries | lost or stale |
|---|---|---|---|---|---|---|---|
| 1 | 5 | 2,504 | 9 | 10 | 6 | 8 | 0 |
| 2 | 3 | 2,657 | 10 | 18 | 3 | 15 | 0 |

`python -m benchmarks.etcd_speed`, about 145 writes and 1,800 single reads a second, at a load average near 16. Each row
is one run, and each cell has the run's two halves, in ms. Links between sites became mutual TLS by default at the same
time, and that is most of the difference at the median.

| | write p50 | write p99 | read p50 | read p99 | the busiest site's cores |
|---|---|---|---|---|---|
| the old code, plain links | 4.6, 4.7 | 7.7, 15 | 3.6, 3.7 | 7.2, 16 | 0.55 |
| the old code, TLS links | 6.4, 6.1 | 10, 9.4 | 5.7, 5.4 | 12, 11 | 1.00 |
| the new code, at first | 6.8, 6.6 | 29, 25 | 6.2, 5.8 | 28, 27 | 1.06 |
| the new code, whose reading back yields to the event loop | 6.2, 6.1 | 22, 11 | 5.3, 5.1 | 27, 12 | 0.99 |

A host that is short of processors feels the extra work more. Side by side at a load average of 46, a write's median
went from 8.5 and 11.7 ms with plain links to 15.4 and 17.2. A site's return took 2.9 s in place of 2.3, and a restart
of all five 5.1 to 6.1 s in place of 6.5. We guessed that reads would gain from sharing their question to etcd. On a
saturated host they gained nothing, so that was taken out again.

The tests of damage, of strangers and of the `Records` port were also tried in part on etcd 3.5.1, and passed. The
reading of 3.5.16's log was tested with the earlier design only.
