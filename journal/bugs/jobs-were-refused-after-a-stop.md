# Jobs were refused after a stop with stale elements

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** For half an hour after a stop with other nodes, a job with a deadline of 12 hours was refused, since no satellite could be commanded.

**Cause.** Each satellite carries its orbits over by itself. But ground control announced that version like any other, and so booked none of its contacts until their satellites had confirmed it.

**Fix.** All satellites are taken to have a version that has just been carried over. Ground control also sends no word before that version is committed, since such word made a satellite drop its own.

**Tests.** `test_a_job_that_fits_is_admitted_soon_after_a_stop_with_stale_elements`. The early word was found by reading, and has no test.

**Cost.** A job may be booked on a satellite that lost its disk during the stop, and is then repaired. As with any version, new contacts begin only after half an hour.
