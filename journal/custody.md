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

## The design as of 8 January 2027

An output is *saved* once every piece has two holders.

```mermaid
sequenceDiagram
    participant O as Origin
    participant R as Relay
    participant D as Destination
    O->>R: piece
    R-->>O: custody accepted
    Note over O,R: two holders, since the origin keeps its copy
    R->>D: piece
    D-->>R: custody accepted
    Note over R: the relay deletes its copy, 25 minutes later
```

A job's first plan books that, as a transfer, or as a *backup* on a neighbour for an output that stays where it was made.
From then on one class owns the job's copies: `Copies`, in `ground/jobs/copies.py`. It keeps each needed piece on two or three
satellites, besides those that are to read or send it.

| a piece | what `Copies` does |
|---|---|
| has one holder, and the plan protects it | asks for a repair, which reserves a backup |
| has one holder, and no plan will copy it soon | tells the holder to send a *spare* to a neighbour or a station, on idle link time |
| has lost a holder | tells the others and its relays, through `Losses` in `ground/jobs/losses.py` |
| has had two holders for a while | tells each that the other still has it |
| has more than three holders, or is not needed | tells the surplus holders to delete it |

`satellite/copies.py` carries out those orders. It sends a spare as soon as it has word that the other holder may be lost. It also sends one
unasked once it has had no word of that holder for 75 minutes, or has lost touch with its neighbours, so a lost copy is made again even if no
order can get through. A station with a limited line does the same. What is *needed* is
`unneeded_steps` in `model/job.py`, for the satellites, the planner and ground control alike.

After 50 minutes without word, a satellite first asks the other holder itself, through relays (`satellite/other_holders.py`). So copies do not multiply
while no site leads. A spare gives way to another if three satellites whose names come before its holder's have lately said that they keep it.

A piece that has found no spare for ten minutes is *lone*, and comes before new bookings. A satellite whose spare storage is full asks for a *loan*
(`satellite/borrowing.py`), and ground control reserves for it what no plan has booked (`ground/sequencer/loans.py`). A holder whose contacts have no time
for a lone piece is kept out of new plans until the piece has left.

A relay keeps what it has passed on for a while, in storage that no plan reserves (`dtn/spare_storage.py`). This *trail* counts
as no second copy, but if the route breaks further on, a repair can send from there and not from the origin.

On the wire this is BPv7 (RFC 9171) over TCPCLv4 (RFC 9174), one session for each contact, with the custody extension of
CCSDS 734.6. Both ends prove their names, as security describes.

## What the design leaves open

- A capture is exposed until it, or all that reads it, is saved. If it is lost then, or both holders are, it is taken again.
- Until word of a loss reaches a node, it still counts that copy, as the contract allows. Ground control sends that word to every holder
  and relay of the output as soon as it knows, and repeats it. A node that has it keeps what it passes on, and sends a spare on its next contact.
  A holder that no word can reach, as when no site leads, sends one unasked once it has heard nothing of the other copy for 75 minutes.
  It asks the other holder before that, so that no room goes to spares of pieces that still have two.
- A copy needs a contact with a working node, and room there that no other job has booked. A piece that finds neither for ten minutes comes
  before new jobs. Its neighbours are lent storage for it, and its holder gets no new job, nor a repair that can do without it, while its contacts are full. It still waits for the jobs that were admitted before.
  The check fails a run in which a holder stayed alone for three hours and had three contacts with time for the piece, or for two hours and had 24, or for six hours and had three without.
- A satellite that asks for such a loan and whose answer is half an hour overdue takes lone pieces anyway, until its store is half full. So it does if the holder's own
  answer is that overdue. After an answer it waits two hours. It cannot know what is booked there, so a job that needs more than the other half may find
  its room taken. That job is then named in a `room_taken` and repaired, and it may be late.
- A piece has at most three holders, besides those that are to read or send it, once ground control has heard of them. A holder
  may take half an hour to report, so a surplus can last that long. None is freed in the last 15 minutes before a delivery,
  nor one that is still to be passed on by a reserved route or within the hour, nor one on which a relay still counts.
  The relays' trails come on top, for 25 minutes and only in room that nothing else needs. A relay keeps its trail for good if it
  doubts the origin or a later node of the route. It cannot know of the holders on a later detour.
- Nothing in orbit is kept beyond six hours after its job's deadline.
