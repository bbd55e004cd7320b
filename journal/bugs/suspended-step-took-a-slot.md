# A step that a pause had suspended took a later job's slot

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B9). A pause of ten minutes suspended a step, which then ran on through the slot of a job that was submitted after the
pause. That job was late, and no fault had touched it.

**Found by.** The review at `3e71279`.

**Cause.** A step that has started in its slot is in turn, and is never cut short. That is meant for a slow step, whose hold-up is logged.

**Fix.** A suspended step gives way to another job's step that is due, like any work that has lost its slot. It is logged as
`step_suspended`, and starts again in the next gap.

**Test.** `test_a_step_that_a_pause_has_suspended_takes_no_slot_that_is_booked_after_the_pause` in `tests/simulation/test_untouched_jobs.py`.

**Cost.** The suspended step loses the work that it had done.
