# Slack got a retake refused

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A job was repaired for a slow step, and then a tile was cloudy. It failed with "no further capture could be delivered by the deadline", though one could. A plan around an outage was refused likewise.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** Every request for a plan left [slack](repairs-chased-a-slow-processor.md), but [only a repair](slack-made-a-job-late.md) asked again without it, and not as its last resort.

**Fix.** A plan has slack only if its request asks for it. Only a repair does, and then the same request without slack follows.
Retakes, settling, plans around outages, faster plans and rescues leave none.

**Test.** `test_a_cloudy_tile_is_captured_again_though_there_is_no_time_for_slack`, `test_a_job_is_planned_around_an_outage_though_there_is_no_time_for_slack`.

**Cost.** One more search for a repair that is refused even as a late one. A plan without slack breaks at the next slip, and is repaired then.
A repair's slack still changes which slots are left for other jobs, so on a crowded fleet another job that is behind can be late by it. That job is named.
