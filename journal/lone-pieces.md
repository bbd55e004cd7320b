# A lone piece comes before new bookings

**The problem.** A spare could use only idle link time and a tenth of a store. With half of an overloaded fleet down, a piece had
one holder for over three hours, beside stores that were mostly empty: see [the bug](bug-no-room-for-a-spare.md).

**What makes it hard.** An empty store may be booked, and a relay has no command that says so. A spare that is let in may never be
dropped (promise 2), and a booked piece may never be turned away (promise 5).

## The options

| option | verdict |
|---|---|
| Let spares fill any empty room | Not built. It takes booked room whenever plans and spares meet. |
| Tell every satellite what is booked on it | Not built. To be exact, admission would wait minutes for each relay's answer. |
| Reserve idle link time for spares in the ledger | Not built. Batteries are read off that time, and repairs could not fall back on it. |
| **Kept**: the satellite asks, and ground control reserves a *loan* before it answers | It is exact while a leader can be reached, and costs nothing until a share is full. |
| **Kept**, where no answer comes: take lone pieces until the store is half full | It is not exact. No rule can be, without word of the bookings. |

For links, a holder says when two contacts have ended without time for a lone piece, and new plans then keep off it.

## What each change gained

Seed 13619319 of the swarm, one run each. Any change moves what a seed meets, so small differences mean nothing.
A *gap* is a time for which some bytes had one holder after a loss, less the time for which that holder was down.

| | gaps over 1 h | 2 h | 3 h | longest | late | failed |
|---|--:|--:|--:|--:|--:|--:|
| no loans | 21 | 4 | 2 | 3.09 h | 96 | 0 |
| loans for the pieces refused, and no new jobs on a crowded holder | 21 | 4 | 0 | 2.94 h | 101 | 0 |
| the same, some commits later | 24 | 3 | 0 | 2.92 h | 95 | 3 |
| and only: pieces whose holder is said to be lost go first, by their wait | 26 | 0 | 0 | 1.60 h | 109 | 7 |
| and only: repairs keep off a crowded holder too | 17 | 0 | 0 | 1.92 h | 92 | 2 |
| and only: a loan is asked for ahead, with slack | 13 | 0 | 0 | 1.72 h | 88 | 2 |
| **kept**: all three | 17 | 0 | 0 | 1.68 h | 105 | 5 |

Seed 3619319 had a longest gap of 3.09 h with loans switched off, which broke the check, and 2.10 h as kept. It failed 3 jobs and 13, of 372.
With loans alone it had 1.53 h and 9. Seven other overloaded seeds, with half of the fleet down, had 34 gaps over an hour without any
of this and 10 with it. They admitted 1,203 jobs and 1,215, of which 291 and 289 were late, and 2 and 3 failed.

## Wrong guesses

- *Storage was the whole trouble.* Loans alone let in 1,008 pieces, and took nine minutes off the longest gap. A trace of the holder's contacts showed why.
  Each neighbour refused at their first meeting, and the next was an hour or two later. No new job had come for two hours, and repairs filled the links.
  And pieces whose other holder was only said to be lost were ranked behind all that had never had one.
- *A loan can be stored as a size.* The swarm holds the ledger against the records, and failed 14 of 48 overloaded seeds at once. A loan is now stored with its reservations.
- *Half an hour without an answer means that no site leads.* With half of the fleet down a round trip can take that long, and seed 3619319 took 70 pieces
  unasked. The wait now allows for the way to the ground, and an answer stands for two hours. That seed then took none.
- *A satellite whose share is full has asked.* With a share of 0 it asked for nothing, and later took the silence for an outage.

**Tests.** `tests/simulation/test_lone_pieces.py`, `test_a_lone_piece_gets_a_spare_though_other_spares_fill_the_share_of_every_neighbour`,
`test_scarce_room_goes_to_a_piece_whose_holder_is_said_to_be_lost_before_those_that_never_had_one`, and
`test_a_repair_keeps_off_the_links_that_lone_pieces_wait_for_unless_there_is_none_without_them`.

**Cost.** For two or three hours after its share has been full, a satellite keeps another share from new plans. A satellite that takes
pieces unasked can cost a job its room, if that job needs over half of the store. No step was dropped for a full store in any run above.

On Kestrel with 5% churn it may cost some of the tail. These are two busy hours after one of lead-in, simulated, one run each (`python -m benchmarks main_job --simulate --hours 2`).
Each cell has seeds 1 and 2. Every promise held, and no job failed.

| | p50, min | p90 | p95 | refused | GB moved for each job |
|---|---|---|---|---|---|
| `e5623a60` | 42.3, 41.0 | 69.7, 64.2 | 94.5, 75.3 | 25, 14 | 13.93, 15.57 |
| `5ab93c02`, with all of the above switched off | 42.8, 41.1 | 71.7, 63.1 | 94.1, 75.3 | 25, 15 | 14.36, 15.38 |
| `5ab93c02` | 42.6, 40.5 | 71.7, 63.5 | 96.4, 82.3 | 24, 14 | 14.48, 15.66 |

p95 is higher on both seeds, while p50 and p90 are level. Two runs cannot tell that from chance, and it has not been traced.
The first thing to try is the rule that keeps repairs off a crowded holder, since it yields only to a refusal and not to a late plan.
