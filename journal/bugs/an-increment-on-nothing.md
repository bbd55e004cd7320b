# An increment was called verified although it could not be restored

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** With the first backup of a series rotated away, the next increment succeeded, and said that every file was there (operator 7).

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Only the previous folder's manifest was opened.

**Fix.** An increment follows the whole series, and is refused if any file is missing. Its message says that the earlier files were not read.

**Test.** `test_no_increment_is_made_that_could_not_be_restored`.

**Cost.** One look at each earlier file's name.
