# Taking round trips out

At [real distances](one-machine-for-ground-control.md) an admission took 18 round trips in a row. This page has those of the records, the tokens and the witness.
All figures are medians in ms, from single runs of `python -m benchmarks distance calls` on four cores of a busy machine. Puertollano led in each.

| | admission at the leader's site | at the farthest | status, by site | status p99, by site |
|---|--:|--:|--:|--:|
| before | 2,764 | 3,197 | 182 to 402 | 384 to 860 |
| with this page's changes alone | 1,174 | 1,723 | 155 to 263 | 311 to 523 |
| and admission at the sequencer | **612** | **1,056** | 158 to 265 | 171 to 288 |
| that, but etcd's leader stays where it is | 1,145 | 1,348 | 184 to 273 | 435 to 626 |
| that, but the roll call waits 100 ms | 655 | 1,131 | 157 to 379 | 185 to 753 |
| that, but the witness needs a read and takes one question at a time | 828 | 1,494 | 159 to 269 | 311 to 527 |
| that, but no token is presumed and reads of the tokens take turns | 861 | 1,395 | 167 to 274 | 464 to 613 |

The last four ran two at a time, which inflates their p99. A second run of the third row, also beside another, had Mingenew as its leader: 923 and 1,257, with a p99 of up to 422.
The targets were 400 and 700 for an admission, and they are missed. Three round trips are left: the read of the tokens, the commit and the witness.

## etcd's leader follows the writer

etcd drops what reaches its leader during a handover, and a write that gets no answer ends a term. So a rule at etcd's leader, "hand over to whoever holds the key", would have cost elections.
The writing site asks instead, and holds its commits back meanwhile. A commit of a third site can still be dropped. It is then repeated if it has a twin, and gets 503 otherwise.

Sites within 20 ms of each other do not move the lead, since they would gain nothing for that risk. Nor does it move while a site joins, or it would go straight back to a member whose database is damaged.

We feared that a killed leader would cost more, now that etcd's dies with it. With 610 live jobs the longest waits were 7.3, 8.0 and 7.9 s, against 7.4, 7.3 and 9.3 without the move.
Five real members whose writer changed every second went through 43 moves and 14 kills, erasures, pauses and cuts, with no lost write and no stale read.

## Waits allow for the distance

A `RoundTrip` is the quickest of a peer's last eight answers. A mean would grow with load, and so would each wait, just when a slow peer should be given up.
The roll call, the wait for a witness and the holds add it to their old limits. The roll call's four connections also shared one limit of 2 s, which four handshakes in a row can exceed.

A roll call takes the round trip to the farthest site. From etcd's leader a majority is nearer, so that site reads through the log if this saves over 20 ms.

## The witness

The leader's answer to a submission or a cancellation has the mark of its latest commit. The client's site waits until its own replica has that, so it still tells only of what it has.
Any other change states no mark, and gets the read as before. We did not take the last step of answering without the wait, which would weaken the promise on old disks.

A site asked each station one question at a time, and also asks at every heartbeat. At 250 ms that line was always busy, so a new mark first waited half a round trip. Questions now overlap, and so do reads of the tokens.

## Tokens

A job had up to three reads of the tokens. The one that must stay is the last, since a client can draw out its sign of life until after a revocation.
So a job goes ahead if the site's own replica shows the tokens unchanged, and nothing is changed or answered before that read. If it shows another quota, the job starts again.

Our first version presumed from the last table that was read. A test showed that a token which the same site had just revoked then got as far as the job service. Hence the look at the replica, which costs nothing.

## The token in the commit

That last read then went too. The site sends the revision of the tokens' head with `Admit`, and the job's write expects it. Raft so orders the write against every revocation and every new quota.

| one run each, Puertollano leading, p50 in ms | at the leader's site | at 85 ms | 150 | 170 | 220 |
|---|--:|--:|--:|--:|--:|
| with the read | 582 | 835 | 782 | 928 | 1,035 |
| in the commit | **432** | 577 | 567 | 718 | **751** |

The targets of 400 and 700 are missed by 30 and 50 ms. The way to the leader, the commit and the witness alone take 380 and 700. The only plain station is 230 and 330 ms from those two sites.
A status is unchanged, at 155 to 263 ms. It is one round trip to the farthest site, and no majority can stand in for that without a lease.

We had feared three things:

- **A plan must leave the ledger after its write was queued.** A new job has freed nothing, so no later write rests on it. The writer commits the batch again without the presumed jobs, and their plans are released. If that commit fails too, the leader is deposed as before.
- **A change that moves other jobs has freed room.** It alone reads the tokens first, at the leader, while it can still be taken back. A refusal reads them beside the term, so none is logged by an old quota.
- **Any change to any token fails all presumed jobs under way.** It does, and each costs a plan. Their sites start them again with a read and no condition, so a stream of changes starves nobody. To expect only the token's own slot would have missed a team's quota, which has another.

One case showed only in reading. Tries of one job share a submission, so a try with a revoked token could have kept alive a plan whose first try had given up. A submission therefore expects the oldest revision that any of its tries has presumed.

## Catching up on changes

A read of `/v1/changes` takes two round trips, and returned one segment of the archive, or 64 jobs. It now returns up to 30 segments, with a turn of the loop between two, and its look-ups of unlogged deliveries go side by side. A test counts the reads. It was not timed.

## The false `delivery_held_up`

At 250 ms and speed 30, 29 of 59 deliveries logged it. In the seven that we traced, it came at the moment of `delivered`, 50 to 80 mission seconds after the second copy was stored. So the pieces were not slow, as we had guessed.
The way from the shard's decision to the end of its write was: the stream, the question to two sites, the batch under way and the commit. With two round trips for each commit, that exceeded the 40 s that are allowed, or 1.3 wall seconds.

With etcd's leader at the writer, none of 59 logged it, and none of 58 with captures of 2 GB at real distances. The limit is unchanged, since it is the margin that a plan keeps, and a longer wait can make a job late.
About four round trips remain, so it should return above speed 40 at 250 ms (estimated).

## Work taken off the leader

These come back from `e03468f4`: see [an overloaded sequencer](an-overloaded-sequencer.md).

| unsaved jobs, with Kestrel's plans of 148 rows | 4 | 16 | 64 | 120 |
|---|--:|--:|--:|--:|
| one check against them, before, ms | 0.9 | 2.0 | 16.3 | 28.5 |
| with their rows kept unpacked | 0.8 | 1.1 | 1.8 | 2.5 |

With plans of 13 rows there was no gain, and a check took up to a fifth longer. A plan that waits still looks every 5 ms.
The sums of a restarted satellite, the shared sync and products that keep off the leader were not timed. Tests count the syncs, and the pieces that a successor stores.

## A slow machine

`python -m benchmarks slow_machine` gives 301 extra plans, against a target of 250. A quicker verdict does not reach that.
With a second window of five minutes there were 281, and 268 if a satellite counted as slow from its first overrun. Most of the rest are probably of jobs that were planned before the machine slowed.
Either rule would let a few stalls at speed 120 turn all jobs away, so the rule stays.

## The test of the handover failed once

In one run of all tests, a commit in `test_etcd_leadership.py` failed because its site had lost its quorum. It then passed 61 times of 61 on crowded cores.
Beside six writers that kept the disk syncing, it failed 10 times of 10, though with two other messages of a lost quorum. With etcd's folders in memory, it passed 30 times of 30 beside the same writers.
So the cause is very probably a stalled sync and not the handover. The test now keeps those folders in memory, and asserts what it did.
It still bites: it failed 3 times of 3 without the wait for commits under way, and 3 of 3 with no protection at all. Those failures say that etcd "did not answer in time", which the one in question did not.
That exact failure was not reproduced.

Could a handover stall `keep_up` for the 3 s after which a site stops serving? Raft drops a read that reaches a new leader before its first commit, and early releases of etcd then waited 7 s.
The oldest release that Overfly accepts, 3.4.23, sends such a read again at that commit and every half second: both of its messages are in the binary.
We also ran `keep_up` in a loop at three members through 52 handovers, 40 of them on a real disk. Of 15,179 calls, 161 failed at once with "leader changed" or "no leader", and none took half a second.
A failed check is repeated after 100 ms, and no site stopped serving. Those members had no delay between them.
