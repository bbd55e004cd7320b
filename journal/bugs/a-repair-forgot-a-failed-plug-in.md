# A repair forgot that a plug-in had failed

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** On a busy host, `test_on_real_processes_a_plug_in_fails_only_its_own_job` once found that a plug-in had been run, and had failed, twice.
Its job was repaired four more times before it failed.

**Found by.** The test suite, on a busy host.

**Cause.** Word of the failure came while a repair was being planned. The controller looked only for errors of the attempts in its
present plan, and the repair had replaced that attempt.

**Fix.** A failure that ground control has believed fails the job, whatever plan comes after it.

**Test.** `test_a_plug_in_that_is_heard_to_have_failed_during_a_repair_still_fails_the_job`.

**If the word came only after the repair,** the step still ran again, for two reasons. `Credence` left out the errors of replaced attempts. It now
believes one from the node that `LiveJob.replaced` names for that attempt. And the node ran the new attempt as it was told. It now reports the
same error for it, and runs nothing. The test is `test_a_plug_in_runs_once_though_its_failure_is_heard_only_after_a_repair`.

**Cost.** None. A step still runs twice if the repair gives it to another node, and that starts it before the first one's word has come.
No node can know better then.
