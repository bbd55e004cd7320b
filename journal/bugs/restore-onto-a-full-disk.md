# A restore onto a full disk printed a traceback

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** `overfly restore` ran out of room while it wrote a site's database, and ended with a traceback.

**Found by.** The review at `3e71279`.

**Cause.** SQLite reports a full disk with an error of its own, and the command line explains only those of the operating system.

**Fix.** The restore turns it into a message that names the folder and says to make room. As before, it leaves nothing behind.

**Test.** `test_a_restore_onto_a_full_disk_says_so_and_leaves_nothing`.

**Cost.** None.
