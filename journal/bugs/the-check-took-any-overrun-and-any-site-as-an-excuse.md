# The check excused any late fault by an overrun, and let a failure name any site

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** A doctored record passed in which a blackout of 20 s lasted an hour, beside an overrun of a millisecond. So did one whose only failure named a healthy control site beside the faulty satellite.

**Found by.** A review of the check (model-run).

**Cause.** An overrun excused the injector without a limit. Sites always counted as having a part in a job.

**Fix.** The injector gets the overrun's lag and the time for a restart, as the clients do. A site that the job did not rely on may be named only once some site has had a fault or an overrun.

**What is left.** A step that a reboot interrupts leaves no event, so the check can reject a true `slow_step`. We tried to allow for such a step up to the length of the record's longest, and took that back as an excuse without evidence.

**Test.** `test_a_short_overrun_excuses_no_fault_that_lasts_an_hour_too_long` and `test_a_failure_in_orbit_that_names_a_healthy_bystander_excuses_nothing` in `tests/audit/test_false_excuses.py`.
