# Jobs that were booked just after a host was replaced were hours late

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** In a cluster with weak arrays, the satellites' host was started on an empty folder. Of 8 jobs that were admitted just afterwards, 6 got `battery_low` and were late.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** Ground control's [slack](host-was-down-before-a-booking.md) is flat-out work since a satellite's last report. A satellite without a gauge had forgotten that report,
and assumed the lowest charge that the rules allow. So did one whose gauge was much older. The jobs were booked before it could say so.

**Fix.** In a cluster, each command brings the satellite's last report back. One that is unsure then assumes no more than flat-out work from that report until its own start, which is what the slack allows for.
The report is its own word, and was a lower bound when it was made. So the reserve does not rest on the records being whole, as it would on ground control's estimate.
The leader also keeps the last report from before the latest start, since the next may come between a plan and its commands. A new leader has none, and until it has one it books as if the gauge were lost.

A satellite without a gauge also allowed for a booked pass in a fleet that has none, for which there was no slack. It no longer does.

A repair at once, on the report of a lower charge, would not have been enough: often no other satellite passes over the target in time.

**Test.** `test_a_job_finds_its_energy_though_its_satellite_has_just_lost_its_gauge` and, for the reserve, `test_its_own_report_is_as_good_as_a_gauge_of_that_age_and_no_better`.

**Cost.** In a cluster with batteries, a command is up to about 45 bytes longer. A node of the version before ignores the new field.
