# A restore guessed that the fleet file was unchanged

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** An earlier release's backup was restored without disks, on a changed fleet file. Its refits overrode that file.

**Cause.** Such a backup has the same bytes whether or not the file has changed. The refits must hold in one case and end in the other, so no rule can be right in both.

**Fix.** If the backup has a refit and no folder says which file the fleet ran on, the restore writes nothing until the operator names that file with `--ran-on`.

**Tests.** `test_a_restore_from_an_earlier_releases_backup_alone_does_not_guess_the_file`. It replaces an expected failure that took every such restore for a change, which would have undone the refits of an unchanged fleet.

**Cost.** Such a restore needs one more option.
