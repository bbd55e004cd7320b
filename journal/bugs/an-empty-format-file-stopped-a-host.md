# An empty format file kept a host from starting

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** A power cut just after a folder had been copied left `format` and its spare empty. The host never started again.
It blamed format 0, and advised a new folder.

**Found by.** The fault check.

**Cause.** With no sound spare the file is taken as right, and is sealed in a new spare. Its empty content was then read as format 0, which never had a file.

**Fix.** Where nodes have run, a format file without a number counts as missing, so the databases tell whether the folder is in format 0.
The errors for the other files with a spare now say that it must go too, since it would undo the operator's repair.

**Test.** `test_a_format_file_that_is_damaged_with_its_spare_counts_as_missing`.

**Cost.** Such a folder in format 1 is taken for a current one, as it is if both files are missing.
