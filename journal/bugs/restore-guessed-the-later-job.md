# A restore guessed which job of a key was the later

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** One backup was restored twice, and each of the two lost fleets had a job under a key that the backup lacked. Given both fleets' logs, the restore kept the
earlier job's owner and checksum. A job that `accept-loss` had found again was also taken for the later, and its key gave its product.

**Found by.** A tester of [an earlier fix](restore-dropped-a-job-for-an-earlier-one.md), on real processes.

**Cause.** That fix distrusted mission time only for the jobs that the backup had whole.

**Fix.** Any two jobs of one key must be in the logs of one data folder. Otherwise the restore is refused, and names the key and the folders. A job that was found again is
known in the logs only by the checksum of its delivery. Another tester showed that a later job need not have been delivered to be mistaken for it.

**Test.** `test_a_restore_does_not_guess_the_later_job_of_a_key_that_the_backup_lacks` and `test_a_restore_does_not_guess_that_a_job_which_was_found_again_is_the_later`.

**Again.** A tester of the operator's tools showed the same for a job that an earlier restore had known only from the logs. Its record now keeps the job's true `submitted_s`, by which it is told apart like
a whole one: `test_a_job_that_an_earlier_restore_knew_only_from_the_logs_is_told_from_another`.

A tester of that fix found a restore refused for such a record from an earlier release, whose `submitted_s` is the time of its event. It is now known by that event:
`test_a_job_that_an_earlier_release_restored_from_the_logs_is_known_by_its_event`.

**Cost.** The operator must say which job to keep, by leaving the other's lines out. So it is too for a key that had only one job, if that was found again and the logs lack its delivery, as when it failed.
