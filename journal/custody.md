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
