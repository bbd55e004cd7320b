# One fault excused every setback, and a list of nodes excused a job

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run). The list is K96.

**How it showed.** After any fault, `overfly check` let a failure name any punctual job. And an event about the whole fleet excused a late job.

**Cause.** The rule on setbacks applied only to runs without faults. An excuse needed one faulty node, whatever else it named.

**Fix.** By the time that a job is first named, something must have touched that very job: see `audit/causes.py`. An event excuses nothing if it names a healthy node
that had no part in the job, is no control site, and has had no contact with the event's node or a faulty one. Nothing in orbit excuses a product that was on the ground in good time, unless lines are limited.

A first attempt asked every event to name a faulty node. Sound runs failed it, since a satellite whose command came late can name only itself.

**What remains.** `admission_in_doubt` may name a job that never waited, after a fault of a site that it names. It excuses that job only if its client's calls show a wait.

**Cost.** The check works out the dependencies of every job that is named.

**Tests.** `test_a_fault_elsewhere_excuses_no_setback_of_a_punctual_job`, `test_a_failure_that_names_the_whole_fleet_excuses_nothing` and `test_nothing_in_orbit_excuses_an_hour_on_the_ground`.
