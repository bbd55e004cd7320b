# A site that had been paused refused a resent job

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** independent testing of [the fix for resent jobs](a-resent-job-started-late.md) (model-run).

**How it showed.** Under `overfly up`, a site was paused for 3 s. It then refused a resent job for later with "its deadline has passed", five hours before that deadline.

**Cause.** On waking, a site forgot all that it had seen of the clock. So the client's whole wait came off the deadline, and none off `not_before_s`.

**Fix.** The site keeps that history, and measures its pause in wall time too. The clock may have stood in any part of the pause, so the pause counts only for a wait that covers all of it.

**Test.** `test_a_site_that_was_paused_counts_the_wait_before_its_pause`.

**Cost.** A station reads the wall clock at each heartbeat.

**What remains.** Outside a cluster, the wait before a site's last start still comes off the deadline: `test_a_site_that_has_restarted_refuses_no_job_for_later`. So does the rest of a pause in which the wait began.
