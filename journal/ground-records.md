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

## The design as of 8 January 2027

One control site leads, and it is one that is in touch with a majority, both ways. A site that reaches more than it does takes over, and one that has just stalled does not.
It is elected by a compare-and-swap on a key (`ground/election.py`), and every write that it makes
expects that key to be unchanged, so a deposed leader can change nothing. An order that follows from no write, such as one
to delete data, waits for a read of that key (`ground/sequencer/fence.py`). If a write's outcome is unknown, the leader
resigns. A new leader rebuilds the ledger from the plans in the records before it plans anything.

A leader is a sequencer, in its site's main process, and one or more shards in processes of their own (`ground/leader.py`).
A lone shard runs at the same site. Two or more are spread over the other control sites (`ground/sequencer/seats.py`).
One moves to a site that has come up if it is idle, or if its own site has three more.

```mermaid
flowchart LR
    clients([Clients]) -- submissions, cancellations --> sequencer
    nodes([Nodes]) <-- telemetry, commands --> sequencer
    sequencer[Sequencer] -- changes of the fleet, calls, reports, plans --> shard[Shards]
    stations([Stations]) -- news of products --> shard
    shard -- requests to plan, write and send --> sequencer
    sequencer <--> planners[Planner workers]
    sequencer -- fenced writes --> records[(Job records)]
```

| part | owns |
|---|---|
| the *sequencer*, in `ground/sequencer/` | the ledger, the planners' queue, the one fenced writer, quotas, booked passes, batteries, outages, incidents, what is learned, and who is down |
| a *shard*, in `ground/shard/` | its jobs' submissions and controllers (`ground/jobs/`), the collection of their products, and the routes of their commands |

One ordered *stream* of plain data joins each shard to the sequencer (`ground/stream/messages.py`), and `lint-imports` keeps each from importing the other. The
controllers read the fleet in the shard's own `FleetState`, a replica that only the sequencer's changes alter (`ground/stream/changes.py`).
Nothing relies on a message arriving at once: `pytest -p tests.swarm.apart` plays any scenario with every message encoded and delayed.

A job's key falls into one of 240 *key slots*. Each has one shard as its owner, and an *epoch* that rises when the owner changes
(`ground/sequencer/shards.py`). A shard can act only through its stream, and the sequencer takes nothing from an earlier epoch.
So one whose site is cut off can do no more than a dead one.

A shard is replaced if it dies, stands stopped for two seconds or is stuck for a minute, or if its site is silent. The new one inherits its jobs from the records
(`ground/sequencer/succession.py`). The site logs `shard_lost` and `shard_replaced`. Clients of that shard's keys may get a 503, and other jobs go on.
The plans of one change are written together or taken back together. Until then, no other plan may use the room that they have freed.

Shards that are spread outlive the sequencer. Its successor *resumes* them, and logs `shard_resumed`. Each keeps its controllers, and inherits only the jobs that had a
write, an event or an order to delete under way. It commands those at the sequencer's pace (`ground/shard/deeds.py`). The stations send again the telemetry that the old leader may have lost (`ground/network/outbox.py`).

A burst of orders meets three limits. Each site relays orders at a steady rate (`api/pacing.py`). The sequencer takes in only what its planners
can answer in about 2 s, and the rest get 503 at once (`ground/sequencer/admission/intake.py`). And a plan is committed only while a try is waiting for it.
A batch stays in its site's API process, which submits its jobs singly, 16 at a time (`api/batches.py`).

Nothing is sent again while it, or its answer, lies unread. A shard that is behind slows the stations' repeated reports (`ground/network/repeat_clock.py`),
and waits for the telemetry before it repeats a command.

Every answer about a job comes from a linearizable read, so status cannot move backward between sites. Such a read passes
a *barrier*, which all waiting reads share, since etcd's own reads can be stale after a pause. The barrier asks every other site
how far it has got, or, if one does not answer in 0.1 s, puts an entry in Raft's log. etcd puts the
commits in order, and each site applies them to records that it verifies itself. A site's disk may be old, empty or damaged,
so a site that starts never votes at once. It rejoins as a learner, or, if there is no majority, all sites first agree on the
newest log that can be verified, unless a station remembers that the records had got further. `runtime/etcd/rules.py` has the argument.

A site is one process group. Its main process is the station and, if it leads, ground control. Its API process keeps the
etcd member, takes every HTTP request, answers status reads, and relays the rest within each token's limits. So neither Raft
nor a status read waits for a busy leader.

Three hours after its end, a job moves from the records to the *archive*: numbered, checksummed segments on every site's
disk. The records keep only their count and digests, so a site always knows whether it has them all, and answers 503 until it does.
A deleted product's *tombstone* follows its job into the archive, and whatever ended before the *horizon* in the records has expired
(`ground/records/removals.py`). Each site's *reaper* then frees its own disk.

A restore or an accepted loss begins a new *era* of the records, which may have forgotten jobs and freed their keys. So a job's id is its key
and the era of its admission, and its record, plan, commands, reports, pieces and product all carry both (`model/identity.py`). An ordinary
recovery of etcd forgets nothing. It begins a new *generation* within the same era, which nothing outside `runtime/etcd` knows of.

Each product is kept at two sites that follow from its key, or that its plan chose if lines are limited. A site that is down, or that
cannot receive or read its copy, leaves its place to the next (`Membership.product_sites`). A product is stored, fetched and mended in *parts*,
and a small one has one part. In `ground/products/`, `parts.py` reads a part as good, absent, corrupt or unreadable, `scrubber.py` makes lost
copies again, and `census.py` finds out whether any site still has a product.

## What the design leaves open

- Ground control needs most control sites up, connected and caught up. Otherwise it answers 503 and loses nothing, and it
  may wait for *all* sites to return: for ever, if one of them is gone for good.
- A new leader reads every live job before it admits one. That is four reads of the records, and three more for each
  500 live jobs, or more if their plans are large. Rivals wait for it, however long that takes, until it has sent nothing for
  1 s of wall time or a read fails.
- A repair is over when `/readyz` answers 200 at every site that is up.
- Of five sites, records survive two erased, rolled-back or damaged disks between repairs, and products one.
  Of three, records survive one. Beyond that, Overfly answers 503 and raises an alarm: lost records stop every answer until
  an operator runs `overfly accept-loss`, a lost product leaves its job `delivered`, and a lost archive segment stops
  admission until then. `docs/recovery.md` has the ways out.
- Disks that were rolled back as a whole look like those of sites that lagged. Other nodes give them away: every station remembers
  how far the records had got a quarter of a second ago, the answer to a change waits up to 0.5 s until a plain station knows of it, a satellite remembers that of its last command, and a bundle notes
  that its site has run. So sites that have all restarted answer 503 until a plain station is heard, or an operator
  tells them to go on. If that station has lost its disk too, or the fleet has no plain station, they serve, and stop once a node that knows better is heard.
- A try that its client has given up undoes nothing. For a plain client's submission or cancellation behind a proxy, that is a known issue.
- No promise holds across `overfly restore` or `overfly accept-loss` for what the backup or the surviving records lack. `docs/recovery.md` says what is lost.
- A corrupt product is found when it is read. Every two hours each site reads all that it has, or without a break if its disk
  takes longer. No copy is deleted for being bad: it is replaced part by part, once good bytes are in hand.
  Fetched bytes are read back, on a new disk too, and the site is not ready until that works. So is a small product that is made
  of its pieces, which stay until then. If it does not work, a third site makes a copy at once.
- A piece that gives read errors is kept and tried again. After half an hour of them, and two minutes of wall time, its job
  goes on without it. Its bytes stay until the job ends, and are used again if they can be read.
- Such a piece, or a part of a product whose bytes are wrong, is logged as `set_aside`, since it is not deleted. It is logged as `read_again` if it turns
  out whole. Both events have a piece's fields. Until then, or until it is `stored` anew, the check counts its room, but not its node as a holder.
- A plan must fit the records. A job whose first plan takes over 2 MB is refused, and a repair of over 4 MB counts as no
  repair.
- Only its owner or the operator's policy removes a product. It then answers 410 at every site, never comes back, and its key stays taken
  (`tests/simulation/test_removals.py`, `tests/swarm/test_removing.py`). The check allows that only after an event `removal_asked` that covers the job.
  In a fleet with an object store, it also lets the sites release a product after an event `uploaded`.
- A job that fails is never delivered. So while its product is on the ground, or may be at a station that is silent or that a new leader has yet to hear, a job
  is kept for the full four hours below, and can be cancelled. A product that has turned up by then has 10 s of wall time more to get to two sites.
  If the job fails all the same, the stations keep what they have of its product for good, the reason names them, and an operator can
  reclaim it. All other data of a failed job is deleted.
- Only a leader can end a job. If none has listened to the stations for 10 s of wall time when the four hours end, the next one does so first. After a mere change of leader that is all.
  After an outage of ground control, or a restart of the new leader's site, the job is kept until at most an hour after that for a silent station, or four for a product that is reported. Later leaders add only their own 10 s, and none do after the twentieth.
- A job is given up four hours after its deadline, after an hour past it in which no repair could be found, or after
  8 repairs that ran a step again, with one more for each capture after its first. Other repairs are not counted, nor
  are those for mere lateness, but those that follow each other within 20 minutes are spaced further apart, up to six minutes. If the fleet is overcommitted, a job
  that a fault has made late waits for those that can still be on time. It is given up at once if it would then be four hours late.
