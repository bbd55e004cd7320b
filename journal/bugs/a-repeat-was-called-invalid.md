# A repeat was called invalid once the fleet had changed

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A job was sent again to a fleet that no longer had one of its operations, as after a restore. It got 422, and not 200 with its record.
So did a `change` where the imagery had become one scene.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** A job was judged against the present fleet before its key was looked up.

**Fix.** If only the fleet makes a job invalid, its key is looked up, and the same job gets 200. Any other still gets 422.

**Test.** `test_a_repeat_is_known_by_a_fleet_that_can_no_longer_do_its_job`.

**Cost.** Such a job, with a misspelt `op` for one, takes a read of the records, and gets 503 from a site that cannot read them.
