# A long wait was blamed on the processors

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by** independent testing of ground control (model-run). A job without processing steps was refused because "even idle processors would need 0 s". So were 642 lines of a large batch.

**Cause.** The job had waited for longer than its deadline, so the planner was given less than no time, and any steps were too long for that.

**Fix.** Such a job is not planned, and its refusal says that its deadline passed while it waited.

**Test.** `test_a_job_whose_wait_has_used_up_its_deadline_is_refused_for_that`.

**Cost.** That refusal names no deadline that would fit.
