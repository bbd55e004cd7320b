# A restore passed over event logs without a word

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** With `--events DATA/events`, or with a `DATA/archive` that could not be listed, a restore kept 1 key of 1,422. A delivered job answered 404, and its key was admitted again.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The search for logs went only downward, followed no link, and took a folder that it could not list for an empty one.

**Fix.** Any folder of logs stands for its data folder, all of whose logs are read. Links are followed, and an error stops the restore, as does a link that leads nowhere, which may be a volume that is not mounted.
At first a mount point that was there, but empty, still passed for no logs. Now an empty folder stops the restore too, if a link leads to it, if it is `archive`, `record` or a live `events` (a tester of that fix found the last two), or if it is directly in a given folder of data folders.

**Tests.** `test_a_restore_reads_all_logs_of_a_data_folder_however_that_is_named`, `test_a_restore_stops_at_a_folder_of_logs_that_it_cannot_list`,
`test_a_restore_stops_at_a_link_to_logs_that_leads_nowhere`, `test_a_restore_stops_at_an_archive_that_leads_nowhere_beside_the_logs_it_is_given`,
`test_a_restore_stops_at_an_empty_folder_where_a_volume_of_logs_may_belong` and the one after it.

**Cost.** An unreadable folder, a broken link or such an empty folder under `--events` stops a restore even if it holds no logs.
