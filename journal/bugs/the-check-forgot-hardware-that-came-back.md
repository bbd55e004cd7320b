# The check rejected a true `orbit_changed` if the hardware came back

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run), on simulated records.

**How it showed.** One version took a camera, an antenna or speed from a node, and a later one gave it back. `overfly check` said that the jobs which the first had named were set back without a fault.

**Cause.** The check compared the hardware before and after the change by all of the record's versions, among them those that nobody knew of when the job was named.

**Fix.** It compares the hardware by the versions before the change with that by the versions which had been committed a while before the job was named. A contact that took place only because an antenna came back is no evidence against the loss.

**Tests.** `test_hardware_that_is_given_back_was_lost_to_a_job_that_was_named_before`, which also shows that a job named long after the hardware came back is still rejected.

**Cost.** None.
