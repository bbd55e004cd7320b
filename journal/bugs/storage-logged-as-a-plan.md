# Storage logged as a new plan

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed (B18).** In seed 23006594 a job without a repair had `replanned` and `booked` events, and entries in its history, whose
delivery was in the past.

**Found by.** The swarm, seed 23006594, in the review at `3e71279`.

**Cause.** A stalled job's storage is extended by a new revision of its plan, and the controller saved that as it saves a repair.

**Fix.** It has a state of its own, `SAVING_STORAGE`. The revision is written, but is neither logged nor listed, and so does not count
towards the wait between repairs.

**Test.** `test_a_job_without_a_repair_keeps_its_storage_and_tries_again_until_well_past_its_deadline`, which used to expect the two events.

**Cost.** The numbers of a job's revisions may have gaps.

**A new leader logged it after all.** It logs `booked` for the plan that it finds, as the last leader may have died before it could. A revision
that only extends storage shows that its plan was logged, and is now passed over: `test_a_new_leader_does_not_log_the_storage_of_a_stalled_job_as_a_plan`.
