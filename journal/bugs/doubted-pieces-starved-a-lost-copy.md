# Doubted pieces took the passes that a lost copy needed

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**Found by** the swarm, seed 3619319, after [lost copies got other jobs' link time](bookings-crowded-out-a-lost-copy.md).

**How it showed.** Two pieces had one holder for 3.4 hours. Its neighbours took hardly any new piece, so it had only its passes.
Over half of what those carried had a second holder already. The two pieces began behind some 30 other pressing ones, and the passes ended just before their turn.

**Cause.** A doubted piece was pressing if its job had lost any holder, even one that never had that piece. And ground control's word that a piece is alone,
which may be older than its last spare, made every earlier loss of the job count again.

**Fix.** Pieces whose own other holder has failed go first. Another loss in the job counts only for a piece that is said to be alone, and only if it came after the last word of its copy.

**A second bug**, found by a review of the code (model-run). The same change had removed an [earlier fix](repairs-crowded-out-a-lone-piece.md) with its tests,
so repairs could again starve a lone piece whose holder has no sign of a fault. After an hour such a spare is *starved*, and takes the time of jobs that are set back already.

**Cost.** `SourceRoute` has two more fields. Each figure is of one run, before and after both fixes.

| seed | wait for a second copy at p50, min | at p95 | longest | failed jobs | late jobs |
|---|---|---|---|---|---|
| 3619319 | 43, 39 | 91, 92 | 203, 94 | 23, 13 | 158, 167 |
| 1800226 | 19, 19 | 76, 35 | 103, 66 | 1, 0 | 45, 45 |

**What remains.** A holder whose neighbours are full still has only its passes, so a second copy can take hours.

**Tests.** `test_a_lost_copy_is_made_again_before_those_that_are_only_doubted_in_a_job_that_has_lost_a_holder`,
`test_a_lone_piece_gets_its_second_copy_though_repairs_book_every_contact_of_its_holder`, and those of starved spares in `tests/dtn/test_pacing.py`.
