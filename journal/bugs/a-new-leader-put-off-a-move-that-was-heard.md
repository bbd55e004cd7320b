# A new leader put off a move that its satellite had heard of

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run). It came of [putting large moves off](a-large-move-ignored-later-denials.md).

**How it showed.** A satellite without crosslinks confirmed a large move. After a leader's death or a station's joining, ground control gave the move a later start. The satellite flew it at the first time, and three jobs were never captured.

**Cause.** A new leader counts every satellite as behind until it answers. That was taken for proof that the satellite had not heard.

**Fix.** A move is put off only if its satellite cannot have heard: it has had no pass since the version was made, but for those denied before they began.

**Tests.** `test_a_new_leader_does_not_put_off_a_move_that_its_satellite_has_heard_of` in `tests/simulation/test_large_moves.py`.

**Cost.** A move stays if its pass fails only once it has begun, since ground control cannot tell lost word from a lost answer.
