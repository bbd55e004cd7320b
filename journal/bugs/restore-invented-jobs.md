# A restore invented jobs for refusals and quotes

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** After `restore --events`, every key that had only been refused or quoted was a `failed` job, and was taken for good.

**Found by.** A tester of [an earlier fix](restore-heard-only-the-leader.md), which caused it, on real processes.

**Cause.** That fix took every event with a `job` for a sign of admission, but for two. The planners also log the requests that are never admitted.

**Fix.** Only the events on a list count.

**Test.** `test_a_key_stays_taken_though_the_log_of_the_leader_that_admitted_it_is_lost`, which now has the planners' events too.

**Cost.** None.
