# Bookings crowded out the replacement of a lost copy

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by** the swarm.

**How it showed.** In a jammed fleet that had lost many satellites, saved pieces had one holder for hours, while its links carried other jobs' data.

**Cause.** A spare had only idle link time. An [earlier fix](repairs-crowded-out-a-lone-piece.md) took time only after an hour, and only from repairs.

**Fix.** A spare is *pressing* if its holder has a sign that a fault took the other copy. It is offered first, and takes the last slots of any job.
A `link_taken` names that job with the fault, and `overfly check` holds it against the record. Silence is no such sign, since without a fault no job may be set back.

The first attempt did not offer such spares first, and the second forgot the other holder once ground control called a piece alone. Seed 3619319 broke promise 2 with each.
It did so with the third too, until [doubted pieces no longer came first](doubted-pieces-starved-a-lost-copy.md). That page has later figures.

**Cost.** More jobs fail in a jam. Each figure is of one run, before the fix and with the second attempt.

| seed | wait for a second copy at p50, min | at p95 | longest | failed jobs |
|---|---|---|---|---|
| 1000306 | 62, 33 | 115, 72 | 117, 84 | 9, 14 |
| 1800226 | 32, 18 | 120, 98 | 132, 191 | 11, 21 |
| 3619319 | 39, 40 | 96, 93 | 152, 185 | 11, 24 |

With the first attempt, none of Kestrel's first 1,200 jobs under 5% churn was late or failed. `SuspectCopies` now names its job.

**What remains.** A holder whose neighbours are full has only its passes, which may carry a handful of its hundreds of doubted pieces. So waits of hours remain in such a jam,
and the check's limits are as they were. A holder that hears nothing still waits 75 minutes, which an expected failure in `tests/simulation/test_lone_pieces.py` shows.

**Tests.** `test_a_lost_copy_is_made_again_though_other_jobs_book_every_contact_of_its_holder`, those of pressing spares in `tests/dtn/test_pacing.py`,
and `test_link_time_that_is_taken_excuses_only_if_a_fault_has_hit_the_data_that_took_it`.
