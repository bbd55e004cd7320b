# A restore dropped a job for an earlier one

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A fleet was restored without its logs, and a client submitted a forgotten key again. That job was delivered and backed up. A second restore, given the logs
of both lost fleets, made it `failed`, without its product.

**Found by.** A tester of [an earlier fix](restore-misread-the-events.md), on real processes.

**Cause.** That fix took a greater `submitted_s` for a later job. But under `up` mission time goes back at a restore.

**Fix.** Mission time never goes back within a data folder. So a job takes the place of the backup's only if one folder's logs tell of both. Otherwise the restore is refused,
and names each key, its folder and the remedy. To keep the backup's job silently would give a later job's client another's product.

**Test.** `test_a_restore_drops_no_job_of_the_backup_for_one_that_may_be_an_earlier_fleet_s`. `test_a_job_in_the_logs_changes_nothing_only_once_they_show_that_it_is_earlier` has the other side, where the
later job has the smaller time. The first fix let that pass, as its mender noticed.

**Cost.** The backup's jobs are read once more. After a refusal the operator must leave out some logs, or put those of a cluster's hosts together. If the logs of the backup's
own job are gone, only that job can be restored under its key.
