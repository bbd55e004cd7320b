# Cloud was an unexplained incident

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** With `--max-cloud 0`, four orders in five opened an incident against a healthy satellite.

**Cause.** A satellite reports the mask of a cloudy capture as dropped, and each dropped step counted as evidence of a fault.

**Fix.** Only the dropped steps beyond one for each cloudy capture count.

**Test.** `test_cloud_makes_no_unexplained_incident`.
