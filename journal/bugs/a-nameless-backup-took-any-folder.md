# A nameless backup took any folder

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**The bug.** A restore compared the fleet's name in a backup with that in a surviving folder. Formats 1 and 2 have no name, so if either side was that old, another fleet's jobs were merged in.

**The fix.** A folder that would add a job must have a sign in common with the backup, or with a folder that has: a name, a token's hash, a segment's digest, the noted time of the backup, or a job's key
with its exact time of submission. A time of 0 is no sign, since every fleet's clock stands there. Without a sign the restore refuses, and names `--same-fleet FOLDER`.
The bundles' id is no sign either, since it does not show whose the backup is.

**What it costs.** A nameless backup with no job and no token may need the option.

**The first fix spared logs.** They named no fleet, and one host's may share no job with another's, so beside a backup that names its fleet any logs were taken. Another fleet's jobs then appeared as failed, and one of a later era
took a key from the backup. Now each `started` event has `fleet_id`, and logs are held to the same rule. Logs of release 0.2.0, or those whose `started` events have all been rotated away, may need the option.

**A second gap.** `accept-loss` left no entry in the audit trail when it only ended the wait for a witness. The entry is now in the records with which the new generation starts, so the fleet never serves without it.

**Tests.** `test_a_folder_with_nothing_in_common_with_the_backup_is_refused_until_the_operator_vouches_for_it` and `test_ending_the_wait_for_a_witness_is_in_the_audit_trail_and_gives_nothing_up`.
