# Batches stopped the desk's orders

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** Beside three batches, the desk took 1 urgent order of 50 in a minute.

**Cause.** The desk makes a dry run before it takes an order. That had the lowest rank, and all analysts' dry runs passed one at a time, so the second in line outlasted its site's 4 s.
It was still planned, and its answer was kept under its job's key, which the desk makes up anew for each try. So the line served only dry runs that nobody would hear.

**Fix.** A dry run waits with its job's rank and in its analyst's turn. It is dropped when nobody waits, and is found again whatever its key is. See [slow answers](../slow-answers.md).
All 50 orders were then taken, each within 0.5 s.

**Test.** `test_an_urgent_dry_run_passes_routine_jobs`, `test_a_dry_run_that_nobody_waits_for_is_not_planned` and `test_a_slow_dry_run_is_found_again_under_another_key` in `tests/simulation/test_slow_answers.py`.

**Cost.** Dry runs now compete with real jobs for the planners, two at a time for each sender.
