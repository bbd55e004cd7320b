# A fault passed for lateness, and its job was late with no event

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** In a world that varies, a job's relay was down for 40 minutes, and the satellite with its capture was lost. The job was captured
again and was 21 minutes late. Its repair blamed nobody, and no `failure` named it in time.

**Found by.** The swarm, seed 55399112.

**Cause.** A detour is merely *late* unless its holder knows that the contact failed. One that has restarted knows of no contact, so it called
the piece late. Ground control blames nobody for lateness, and then did not look at who had the data from which the job was to go on.

**Fix.** A detour is not merely late if its holder has restarted since the route was issued. And a job whose plan only lateness has broken is still named
if an output must be made again because its holder is down.

**Test.** `test_a_piece_that_misses_a_contact_while_its_holder_restarts_is_not_merely_late`,
`test_a_job_that_is_merely_late_is_named_if_the_satellite_that_has_its_piece_is_down`.

**Cost.** Such a repair now counts towards giving the job up, as any other after a fault does.
