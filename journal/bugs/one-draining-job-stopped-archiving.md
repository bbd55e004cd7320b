# One cancelled job stopped all archiving

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the core (model-run).

**How it showed.** A job for ten days on was cancelled while all passes were denied. No later job was archived, so expired products stayed on the disks.

**Cause.** An ended job keeps its plan until its satellites know of the end. Without a route, that is until its planned delivery. The archive takes jobs in the order of their ends, and stopped at the first that had a plan.

**Fix.** A job is archived in its turn, whether or not it has a plan. The same write leaves a copy of its record as `draining/KEY`, so a new leader needs no archive to take the plan over. Passing over the job was rejected, since cursors and the report on latency rely on the archive's order. A job also looks for the missing routes again, and so frees its reservations once they are back.

**Tests.** `test_a_cancelled_job_whose_satellites_have_no_route_holds_up_no_archiving` and `test_a_cancelled_job_gives_up_its_plan_once_its_satellites_have_routes_again`.

**Cost.** The records have one more kind of key, and a new leader makes one more read.
