# Frozen planner workers stopped admission

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed** (C18). While the leader's workers were stopped, no job was admitted, for 60 s a worker.

**Found by.** The fault check, by its rule `majority-serves`, in the review at `3e71279`.

**Cause.** A frozen worker looked like a slow one, and its request failed only when it was ended as hung.

**Fix.** A site watches its workers, and those that it lends. One that has stood stopped for two seconds is replaced, and its
request goes to another (`runtime/node/frozen.py`). So is one that has a request and does not run at all for ten seconds, as in a
frozen cgroup. That used to count as slow, so its new job was refused as too large and its repair waited ten minutes. A request is
handed on in this way only once.

If the fork server is frozen too, so that no worker starts, one is borrowed from any other site.

**Test.** `test_a_leader_that_can_start_no_worker_borrows_one` in `tests/runtime/node/test_lending.py`, and
`test_frozen_workers_are_replaced_and_their_requests_answered` and
`test_a_request_whose_worker_stands_still_without_being_stopped_goes_to_another` in `tests/runtime/node/test_planners.py`.

**Cost.** Four to eight reads of `/proc` a second for each worker. A debugger can no longer hold a worker.
On real processes, ground control kept serving through four pauses of a site's workers and two of its fork server.

**A bug that the fix made.** A site whose fork server is killed restarts, as before. But its log then ended in a group of errors, one for each worker, and no longer
in the one that says why. It does again: `test_a_pool_that_has_lost_its_fork_server_ends_with_that_one_error`.
