# The check rejected a real fault of a job that cloud had made late

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** Once, the check rejected the failure of a job after a real station reboot, when cloud had already made the job late.
That record was not kept, so this was traced by reading, and staged.

**Found by.** The review at `3e71279`.

**Cause.** A fault counts only if it struck before the deadline. The check made one exception, for a job that an overrun had held up. Cloud excuses
lateness too, but not the failure of a job that has since passed its mask. So a job that was late for cloud, and then failed for a fault, had no excuse, though the contract gives it both.

**Fix.** The exception also holds after a cloudy look that came before the deadline. The fault must still be real, named, and overlap something that the job had.

**Test.** `test_a_job_that_cloud_has_made_late_may_be_broken_by_a_later_fault`.

**Cost.** None to a fleet.

**Too wide at first.** After a cloudy look, a fault from long before the deadline could be logged at any time until the job failed, which is the
late list of troubled nodes that the contract rules out. Such a fault must now be logged by the time that the job's plans were to deliver:
`test_cloud_gives_no_more_time_to_log_an_early_fault_than_the_plans_took`.
