# A later job's empty command was ignored

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A satellite that remembered the end of a forgotten job ignored the command by which a later job of that key took all its work away.

**Found by.** A tester of an earlier fix, reading the code, and then a test in the simulator.

**Cause.** A command's time is that of its tasks and transfers, and one with neither counted as issued at 0.

**Fix.** It counts as issued when the last loss before its job was accepted.

**Test.** `test_an_end_from_before_a_loss_does_not_keep_out_a_later_job_s_empty_command`.

**Cost.** None.
