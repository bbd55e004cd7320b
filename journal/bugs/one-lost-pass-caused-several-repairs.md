# One lost pass causes several repairs (open)

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** With all sites paused for 25 s in every 30, a job was repaired three times in two minutes for one lost pass.

**Found by.** A staged simulation, once its pauses began 7 s later.

**Cause.** Each piece reports its detour only when it reaches the satellite that has lost the pass. A repair goes by those reports, and still counts on that pass for the pieces that are behind.

**Fix.** None. We had a repair give up every later slot in a contact that any piece of the job had missed. Over nine starts of the pauses, repairs fell from 127 to 108, and starts with a needless one from four to two. The rest was not traced.
That change alters every repair after a missed contact, and its cost to the main job was not measured. So it was not kept.

**Test.** `tests/known_issues/test_repeated_repairs.py`, an expected failure.
