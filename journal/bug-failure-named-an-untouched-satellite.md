# A failed job named a satellite whose faults had not touched it (open)

**How it showed.** In a fleet with weather, faults and no crosslinks, `job-18` failed at 99,472 s. The check rejects its `plan_broken` about s-013 at 47,145 s, since no fault there overlapped what the job had reserved or held.

**Found by.** The swarm, seed 60921633. It fails alike at `4966c4d`.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `test_a_job_that_fails_under_cloud_and_faults_is_named_for_a_fault_that_touched_it`, which is expected to fail.
