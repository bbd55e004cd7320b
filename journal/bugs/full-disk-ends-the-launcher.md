# Two seconds of a full disk ended `overfly up`

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed (C22).** The launcher could not write for two seconds, and ended, with every node.

**Found by.** The review at `3e71279`.

**Cause.** It saves the mission time twice a second, and let the error escape. So did the rotation of logs, a host's `status.json` and
its `usage` events.

**Fix.** Each of those now raises the alarm `cannot_write` once, and is tried again. Mission time still cannot go back: the next start
also reads the times that the nodes publish, and the launcher syncs that file, which needs no free space. Rotation trims the archive
even if it could not add to it. To stop the clock instead was rejected, since nodes tell their restarts apart by the time.

**Test.** `test_it_stays_up_while_its_launcher_cannot_write`, in `tests/cluster/test_up.py`.

**Cost.** A host's `status.json` is out of date for as long as it cannot be written.
