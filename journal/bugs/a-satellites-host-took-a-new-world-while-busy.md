# A host of satellites took a new world while jobs were under way

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**How it showed.** After a change of the fleet file, the sites' hosts refused the new bundles because of open jobs, but a host without a control site started on them.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The check counted only busy control sites.

**Fix.** A host without a control site refuses while any of its nodes had a job's work or data when it stopped. That may be left from a job that has ended, so the refusal also says how to go on if the sites already serve.

**Test.** `test_a_host_without_a_control_site_takes_no_other_world_while_it_has_a_jobs_work`.
