# New urgent jobs took every turn that the repairs were waiting for

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** After an overload, a client kept sending small urgent jobs while a host froze. 182 were admitted, no repair was made in 80 minutes, and 10 of 30 earlier jobs were late.

**Found by.** Independent testing of the fixes for copies and overload (model-run), on real processes. No release had it.

**Cause.** An urgent job could borrow turns whatever was waiting, and a repair needed a whole one. So the turns stayed below zero. No test had urgent jobs and waiting repairs together.

**Fix.** An urgent job borrows only while no repair waits. The cost is that it gets 503 until the repairs have had their turns.

**Test.** `test_new_urgent_jobs_take_no_turn_that_a_repair_needs` in `tests/ground/test_throttle.py`.
