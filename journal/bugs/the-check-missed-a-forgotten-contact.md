# The check did not see that an erased satellite had forgotten a contact

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by.** The swarm, seed 81304824.

**How it showed.** A job was late, and the check said that the fault which its `plan_broken` named had overlapped nothing of the job's.

**Cause.** The event was true. A satellite had lost its disk an hour before the job came, and with it the version that added a station. Ground control had not heard it since, and booked it for a pass over that station. The check took a fault to be over at the restart.

**Fix.** A fault also hits a job if the satellite had a version before it, had not got that back, and therefore missed a contact of the job's plan. The check reads this from the `fleet_heard` events and from the contacts: see `audit/forgotten.py`.

**Tests.** `test_a_fault_before_a_job_hit_it_only_if_it_booked_a_forgotten_pass`, which also shows that no other job is excused, and none by a reboot. The rule has [since been narrowed](the-check-excused-any-missed-pass.md).

**Cost.** None.
