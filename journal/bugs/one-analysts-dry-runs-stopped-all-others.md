# One analyst's dry runs stopped all others

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** While one analyst kept two dry runs of 500 steps open, another's orders took up to 28 s, and their quote got only 503.

**Cause.** One semaphore with one place served all analysts, and was held for the whole search.

**Fix.** The semaphore is gone, and dry runs take the turns that jobs take. `max_dry_runs` counts for each sender. The slowest of 20 orders then took 1.1 s.

**Test.** `test_one_analysts_slow_dry_runs_hold_up_no_other` in `tests/simulation/test_slow_answers.py`.

**Cost.** None beyond that of [the same fix](batches-stopped-the-desks-orders.md).
