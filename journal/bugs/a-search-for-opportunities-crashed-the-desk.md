# A search for opportunities crashed the desk

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing of ground control at its limits (model-run), and the check of clients' records (model-run).

**How it showed.** A search at a site without a majority ended the desk's process, and all its other requests.

**Cause.** The search read the records in a coroutine that `spawn` ran. That raises an error in whatever resumes the coroutine, which here was the desk's reader of the records.

**Fix.** `awaited` takes a core's coroutine itself, and raises its error in the request. The routes no longer call `spawn` for work that can fail, and an error in a service's call fails that call's future.

**Test.** `test_a_search_that_cannot_read_the_records_fails_alone` in `tests/desk/test_lookout.py`, and `tests/api/test_failing_alone.py`.

**Cost.** None.
