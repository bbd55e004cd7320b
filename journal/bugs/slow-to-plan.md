# A job that was slow to plan never got an answer

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed** (C6). A job that took over 5 s of wall time to plan got 503 for ever, and kept others from a single worker. A
repair as slow was never taken. Past 60 s each try killed a worker.

**Found by.** The review at `3e71279`.

**Cause.** The lead time had a limit of 5 s, so each such plan was thrown away as stale. A worker that was ended for taking too
long left its client to try again.

**Fix.** The limit holds only for the guess on a first try. A slow plan conflicts more often, so after three conflicts a new job
is refused with that reason, and a repair makes new jobs wait for it. A refusal that follows from the longer lead says so. While
slow requests hold every worker, up to four spares are started. A new job is refused after 60 s, and a repair gets 600 s.

A dry run that outlasts one try is not planned again: the next try gets its answer.

A worker that was held up once made a quick job count as slow. The job was then refused as too slow to plan, or its repair began
one and a half times the delay later. Now a request whose second try is quick is planned a third time, with the usual lead.
The refusal after 60 s also names an overloaded computer, since that can be its cause.

**Test.** The last eight in `tests/simulation/test_slow_planners.py`, and those on slow requests in `tests/runtime/node/test_planners.py`.

**Cost.** A slow job is planned twice, and starts one and a half times its planning time later. Admission stops while a slow
repair that has had three conflicts is planned. A spare worker takes a process's memory.

**Found later.** The new jobs that waited for a slow repair kept their turns at the planners, so every other repair waited as well, for up to ten minutes.
Repairs now borrow those turns. The test is `test_new_jobs_that_wait_for_a_slow_repair_keep_no_other_repair_waiting`.
