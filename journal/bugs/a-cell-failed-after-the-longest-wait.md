# A part failed with its cell once its order's wait was over

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** A part that had been admitted for a dawn over three days away lost its shared tile then, and failed although its deadline was hours off.

**Found by.** A review of the code (model-run).

**Cause.** The part went back to waiting, and the order's limit on waiting to be admitted had passed.

**Fix.** Such a part may wait until its own deadline, unless the order's window closes first.

**Test.** `test_a_part_whose_cell_fails_after_the_longest_wait_gets_its_own_captures` in `tests/desk/test_pool.py`.
