# The same wrong bytes, read four times, deleted a sound piece

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** A device that gave the same wrong bytes for a while cost its node a good copy. If that struck both holders, a capture that could not be taken again was lost.

**Found by.** It was left open by [the fix for one wrong read](one-wrong-read-deleted-a-piece.md).

**Cause.** The store took equal reads for proof that the piece was damaged, and deleted it.

**Fix.** No read deletes a piece. It is set aside at once, as an unreadable one is after a long time, and is read again at growing intervals of up to a minute of wall time.
[A row of its own](setting-a-piece-aside-spoiled-it.md) says so, or a restart would count a damaged piece as a copy, and the good one could go as surplus. A node also goes on reporting a job of which it has only such pieces, so that it hears of the job's end.
In the first version, a site logged such a piece as `released` after it had fetched the whole product, which read as the loss of that product. Seed 10000026 of the swarm showed it. The piece now goes with the other loose ones.

**Cost.** A damaged piece keeps its room until another copy comes or its job ends. It is logged as `set_aside`, and as `released` only then.

**Test.** `test_a_capture_that_cannot_be_taken_again_outlasts_the_same_wrong_bytes_at_every_holder`, `test_a_sound_piece_outlasts_a_device_that_repeats_wrong_bytes`, and `test_a_damaged_piece_does_not_count_as_held_after_a_restart_and_goes_with_its_job`.
