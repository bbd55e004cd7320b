# Two holders without receipts that travel

**The problem.** Promise 2: once a needed byte has had two holders, no release leaves it with fewer. Classic custody
frees the sender when the next hop confirms, which leaves one. A holder has to know of two others.

**Options.** These were weighed on paper. Only the last was built.

| design | what it costs |
|---|---|
| A sliding window: holder k lets go when k+2 has the piece | By then the contact between k and k+1 is over, so each receipt is itself routed. A letter to a satellite takes about five hops, for each of some 600,000 hops of pieces a day. Each lost receipt strands a copy. |
| Nobody lets go until the job ends | No receipts, but a tile has four or five relays, each of which must be told of the end, and booked until then. |
| **The source keeps its copy**, and relays do classic custody | One more copy of each tile until its job ends. |

The third needs no message beyond the custody signal in the same contact. Its cost turned out not to matter on
Kestrel: the fullest store of a simulated reference day peaked at 72 GB of 128. It also gives repair a holder that the
ground knows of without asking, which the sliding window does not.

**What it gives up.** When a piece is lost on a relay, the other copy is at the source, which is the holder furthest
from where the piece was going. `journal/repair.md` has what that costs.

**Traps that shaped the code.**

- A detour can lead through the anchor. The relay before it then knows of only one other holder, and keeps its copy.
- Two relays can send each other the same piece, and each confirm it. Taking a piece in again replaces the earlier
  transit, so the late confirmation frees nothing.
- A relay that has found the anchor silent must not count it. It forgets that in a reboot, so it also keeps every
  piece whose shipment was planned before it started.

## Outputs that lost every copy

The main job on real processes lost 5 saved outputs. That record was not kept, so we traced the same day simulated, at
`1554bce`. It lost one. No relay had let go: both holders were erased, 33 minutes apart. But the second copy should have been
made in that time. The maker died 3 s after the save, the ground took the last piece not to have left, and ordered a new
capture. The old attempt was still needed, and got a spare only in a job that had been stalled for 90 minutes.

| saved outputs left with one holder by a loss | count | median, min | longest | in all |
|---|---|---|---|---|
| copied again | 369 | 10 | 29 | 3,774 |
| not needed for long enough to be | 112 | 5 | 21 | 585 |
| replaced by a repair, and never copied again | 8 | 23 | 40 | 193 |

That is 76 hours with one holder, and 1.25% of satellites are erased each hour. So one loss a day is to be expected, and
tiles that share their two holders go together. No product lost its last copy on the way down.

Two holes were closed. A replaced attempt now gets its spare as soon as its holder reports it, which also did away with the
notion of a stalled job; 3,000 seeds of the swarm held. And a job that had used up its budget of repairs got no second copies
at all, which we found by reading.

Spares themselves stay. A plan holds one attempt of each step, so the planner cannot guard a replaced one, nor anything
while it finds no plan. Superseding an attempt sooner is not allowed: its successor must be saved first.

### The two of the last runs

The main job on real processes then lost 2 or 3 a day. Those records were not kept either. The same day, simulated at `69b3f31`,
lost 2. They are two tiles of one job, made on one satellite, and three satellites were erased within five minutes.

| mission time, s | |
|---|---|
| 13,752 | Their destination is erased, with four pieces of one tile. A neighbour notices at once. |
| 13,769 | A relay is erased, with three pieces of the other. |
| 14,016 | Their maker, which had kept every piece, is erased. |
| 14,041 and 14,061 | The ground has two witnesses for each of the first two, and starts its repairs. |

**No promise was broken, and no step of ours was slow.** Each piece had two holders until a disk was erased, and no release left
it with fewer. The maker had no contact with either lost holder, and was gone before the ground knew. Both tiles were captured
again, and the job was on time.

The maker did meet a witness of the relay's loss, with three minutes to spare. Satellites that told each other of silences might
so have saved one of the two. That is a new kind of message on every contact for one tile a day, and was not built.

## One owner, and a bound

Five places made second copies, and none removed one. A piece in the swarm can reach ten holders, and in a jam the
surplus filled the stores. `ground/jobs/copies.py` now makes every decision after the first plan.

The hard part is deleting. Orders are late, repeated, and may come from two leaders who each count on the copy that the other frees.

| an order to delete is safe because | in 400 seeds of the swarm |
|---|---|
| the satellite obeys only if it has not reported since the report that the order answers | 99 of 207 orders freed nothing. In a sparse fleet a surplus stayed for over two hours |
| **kept**: a copy goes only in favour of three whose holders' names come before its own | 72 of 210 freed nothing, and no surplus stayed for an hour and a half |

The first row counted readers and senders among the three, so its bound was the tighter one.

Three, and not two, because a relay counts on an origin that may have been told to delete, and a keeper may be lost meanwhile.
The bound is therefore not instant: it holds once the ground has heard of the copies.

One surplus outlasted the swarm's bound of three hours (seeds 200726 and 212462 at 8180237). A holder does not delete a piece that it is
still to pass on, and in a sparse fleet a detour may wait four hours for its pass. In both seeds that detour brought the piece down.
We first let the order turn that holder into a mere relay. That was worse, with six holders in both seeds, because a relay that waits long sends
spares of its own. Now a report lists the pieces that wait to be sent, and such a holder is the third keeper, so that another copy goes.
In 212462 two holders had detours of one piece, so the one that arrives first is the keeper, and the other gives its detour up if that is an hour off.
Two keepers still come first by name, which is all that the argument about crossing orders needs.

Two means of copying remain. A backup has reserved link time and room, which a small or busy fleet needs. A spare needs no plan,
which a replaced attempt and a job without a repair need. And a satellite still sends a spare unasked where no order could reach it in time.

Each repair used to add a backup of every tile that had one holder, though the first plan had judged that not worth it. Owing
one only to what the old plan protected took the main job from 105.4 to 102.3 TB, over four seeds.

**Spares starve on full links.** Some overloaded seeds of the swarm leave a piece on one holder for over three hours, among them
1800202 and 1800226 at `3d6fa2c`. Ground control asks for spares, but only 12 and 15% of those offered to a radio were taken.
Sending spares ahead of detours changed nothing, so it is reserved traffic that fills the links. We first meant to reserve a backup by a
revision of the plan, but a reservation on those links would be hours away too. Giving spares priority would set back jobs that
relied on no faulty node. The record showed another way: while its crosslinks were full, the holder had three passes that were
nine tenths empty, and a station is a holder too. So a spare that was crowded out or refused now goes down the next pass. One that
missed a neighbour which is down still tries the next neighbour, because only a copy in orbit can serve a repair.

That needed one more rule on the ground, which had taken any whole output at two sites for the product. Without it the new test
delivers a raw capture.

Of twelve overloaded seeds that broke the rule, six pass with this. We traced two of the others. In both, on a sparse fleet with half its
satellites down, the holder could not reach the ground for two and for three and a half hours, and it cannot know by itself that the
other copy is gone. A third copy, made in advance by a holder that foresees so long a silence, is the next thing to try.

## Believing in the other copy for a limited time

**The problem.** All the rules above wait for somebody to know of a loss. Seventeen swarm seeds, two of them without overload, left a piece
on one holder for over three hours at some commit, and eleven still did at `094abe9`. We listed each holder's contacts during its gap, with
what crossed, and found three kinds.

| kind | example | what the holder had |
|---|---|---|
| nobody knew | 21084800, 21123350 | some forty idle contacts, and no reason to use one |
| no contact worked | 1810028 | one pass 2 minutes after the loss, and then nothing for 3.4 hours, since all four neighbours were down |
| no room | 1000306, 1800226 | working contacts that booked transfers filled, for four hours on end |

**The rule** turns the question round, as a lease does. A holder believes in the other copy for 75 minutes after it last had word of it, and then
sends a spare. Ground control passes on what each holder reports to the others, which keeps a job that waits overnight quiet. It sends nothing for
a job that will end within the hour, so most of the main job sees no difference. That replaced two rules on the satellite, for a silent origin and
for a long wait on a detour, and two settings on the ground. A spare is no longer planned onto a future contact, with a list of those that have
failed. It is offered on whichever contact is up.

| step | of the 17 seeds, those that fail |
|---|---|
| before | 11 |
| the limited belief | 10 by the old check, and one with a fourth holder for three hours |
| a piece on a station needs no more spares; and the new check, below | 3 |
| a holder that has missed two neighbours in a row sends everything down its next pass | 1 |
| the check asks that a chance came after the holder could have known | 0 |

**The check was wrong, and we replaced it.** Most of that table's gain is the check's and not the system's. It excused a holder with fewer than
three contacts, but counted contacts with dead peers and contacts that were full, so it asked for what no design could do. Now a chance is a
contact at which both ends worked and a fifth of the capacity was left beyond the piece. The holder must also have let one go that came over 90
minutes after the loss. In return, a holder with 24 chances, which on Kestrel is any holder, has two hours and not three. What the system gained
shows in the seeds of the first kind: 21084800's longest gap went from 4.8 hours to 1.2, and 1801100's from 3.4 to 1.1. Gaps of up to 4.3 hours
remain where half of a small, overloaded fleet is lost at once.

A review of that check planted a bug, a satellite that never sends a spare, and played 50 seeds, most of them overloaded. The old rule caught
seven, and the new one those seven and one more. But a holder whose own traffic filled its contacts, or whose pieces were larger than they, was
excused for ever, though a plan can reserve room. It now has six hours.

**What failed.** Without the rule about stations, holders that were out of touch made a new spare every 75 minutes, as fast as the ground deleted
them. Ranking spares before detours was built again, and again dropped. Letting them push booked transfers aside would break promise 5.

## The trail

When a route breaks, the other copy was at the origin, furthest from where the piece was going. A relay now keeps what it has
passed on for 25 minutes, in the storage that no plan reserves, and a repair may send it from there.

| whole days of the main job, churn seeds 1 to 4 | p95, min | TB |
|---|---|---|
| no trail | 65.3, 64.6, 66.0, 64.3 | 106.2 |
| **kept**: 25 minutes | 64.4, 64.0, 65.0, 63.0 | 104.5 |

Keeping those copies until the job ends would have been simpler, but every relay would then have to be told of the end.
