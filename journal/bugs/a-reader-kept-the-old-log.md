# A reader kept a restarted node on its old log

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** While another process read a node's database, the disk opened without writing its last commit again, or wrote the next commits behind it in the same log.
If that commit's sync had failed, a power cut would have lost it and all that followed. A scrub that a reader held up was not repeated until the next write.

**Found by.** A tester of [an earlier fix](failed-sync-counted-after-a-restart.md).

**Cause.** A passive checkpoint copies only what no reader still needs, and its result was ignored. Even after a whole one, SQLite starts no new log while the old one is read.

**Fix.** At opening, the checkpoint waits for the readers, and the start fails if they stay. A scrub counts its checkpoint only if it was whole.

**Test.** `tests/runtime/node/test_outside_readers.py`.

**Cost.** A node stays down while another process keeps a read of its database open from before its start. Overfly's own reads take moments.
