# A clock that jumped ahead deleted saved pieces

**Mechanism.** Clocks. **Harm.** Lost data.

**How it showed.** A satellite whose clock jumped past a job's expiry deleted its pieces at the next sweep. All the satellites of a host share its clock, and may have every copy.

**Found by.** A tester of faults on real processes, reading the code.

**Cause.** Expiry trusted the local clock alone.

**Fix.** Data expires by `SureTime`, which leaves out any gap between sweeps. After a restart it is sure of nothing. A telecommand's signed time brings it up to date.

**Test.** `test_a_clock_that_jumps_ahead_expires_nothing_until_the_ground_agrees`.

**Cost.** A satellite that was down or paused keeps expired data until it hears the ground, which its next report brings about. Ground control may have booked that storage anew meanwhile.
