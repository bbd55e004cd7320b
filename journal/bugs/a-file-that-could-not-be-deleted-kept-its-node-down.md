# A file that could not be deleted kept its node down

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the path of the data (model-run).

**How it showed.** After one flipped bit in the inode of a product's file, its site fetched a good copy, crashed as it deleted the old file, and failed every start.

**Cause.** Deleting a file that no row names let every error but a missing file escape, both in `sync` and at each start.

**Fix.** Such a file is named in the node's log, and left. The same holds for the background check of a large disk, and a salvage passes over a file that it cannot move aside.

**Test.** `test_a_file_that_cannot_be_deleted_stops_neither_a_sync_nor_a_start` in `tests/runtime/node/test_disk.py`.

**Cost.** The file keeps its room until the file system is repaired.
