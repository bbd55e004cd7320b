# A slow `accept-loss` said that nothing was lost

**Mechanism.** Disks and job records. **Harm.** Wrong answer.

**Found by** reading every call whose work can outlast its site's wait (model-run).

**How it showed.** Only in a simulation, with a search that was slowed. The first try got 503 and gave up the archive's lost segments, and the next heard that there were none.

**Cause.** The leader asks every site for each missing segment, which can take longer than a site waits. Its answer was not kept.

**Fix.** The call is one of the [slow answers](../slow-answers.md), and gives nothing up once its operator has stopped asking.

**Test.** `test_a_slow_search_for_lost_segments_answers_the_next_try` in `tests/simulation/test_accepted_loss.py`.

**Cost.** None.
