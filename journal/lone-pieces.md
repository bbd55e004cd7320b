# A lone piece comes before new bookings

**The problem.** A spare could use only idle link time and a tenth of a store. With half of an overloaded fleet down, a piece had
one holder for over three hours, beside stores that were mostly empty: see [the bug](bugs/no-room-for-a-spare.md).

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

p95 is higher on both seeds, while p50 and p90 are level. Both runs were played again at `36d4f294` with a trace, and gave the same figures.

| | seed 1 | seed 2 |
|---|--:|--:|
| satellites that were crowded out at some time | 7 | 15 |
| requests for a new plan | 913 | 1,164 |
| those that avoided a crowded satellite | 171 | 313 |
| those whose old plan used that satellite | 11 | 14 |
| satellites that asked for a loan | 0 | 1 |
| pieces let in beyond the share | 0 | 0 |

So loans cost nothing there. On seed 1 no satellite was crowded out before the last job had come. Seed 2 was also played with less:

| seed 2 | p50, min | p90 | p95 | refused | jobs over 10 min slower, and faster, than in the last row |
|---|--:|--:|--:|--:|---|
| as kept | 40.5 | 63.5 | 82.3 | 14 | 66, 66 |
| repairs may use a crowded holder | 41.0 | 64.1 | 79.3 | 16 | 77, 75 |
| and so may new jobs | 41.2 | 64.0 | 77.4 | 15 | |

As kept, 49 delivered jobs took over 75.3 min, against 38 in the last row. Only 2 of the 49 had a plan moved off a crowded satellite.
A few changed plans move over a hundred other jobs, as many one way as the other, and the mean wait by 0.14 min. That looks like chance. But p95
does fall with each rule that is taken away, so a small cost is not ruled out, and it would take many seeds to measure. The rules stay: they fire only
where a piece has been alone for ten minutes and two contacts have had no time for it. That repairs do not yield to a late plan was a wrong guess, since no job was late.

## Room that is taken unasked

Staged on 15 satellites with 4 GB stores and no share: a job loses a holder while no site leads, and jobs of 2.4 GB are booked for an hour after one leads again.

- **A job lost its room, and no event said why.** Its capture was dropped as `store_full`, about a healthy satellite, and it was late. The check passed only because
  the leader's `plan_broken` also named stations that had been down before. The satellite now logs `room_taken`. A lone spare carries the nodes that its
  sender suspects, for `about`. The check takes that event only if the fault hit the other job, and that job had data in a store that this one had booked.
  The leader does not plan the job again when it first hears of the overbooking, which would often save it. A satellite that restarts forgets what came unasked.
- **A piece was alone for 7,660 s, which broke the check.** The holder doubted its copy only after 75 minutes. Then each neighbour waited half an hour from its own first
  refusal, and had gone by then. A holder that is refused now asks too, and its spares say when its answer is overdue.
- **A new leader, or a borrower that restarts, showed no fault.** The loan stays in the records. A restarted borrower forgets it, and is kept from new plans as overfull until the piece has gone.
