# A disk's errors were taken for bugs

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** On a full disk, or with write errors, nodes ended with a traceback and a `failure` of kind `crash`. So did a site whose API process died of SIGBUS,
because `disk.sqlite-shm` was cut short under it. If the site's own process touched that file first, it died with no word at all.

**Found by.** The fault check, seed 13001, rule `no-crash`, and a tester of faults on real processes.

**Cause.** Such an error went up like any exception. On its way it could also meet the handlers that keep one job's bug from ending the leader. By reading, one failed
write of an event could so refuse a job for "an error in Overfly itself", or count against a job under way.

**Fix.** An error of the disk ends the node where it arises, with one line and an exit code of its own, as damage does. The supervisor raises `cannot_write` for that
code, and `damaged` for SIGBUS. A site whose API process has ended in either way ends likewise.

The restart stays. After a failed write or sync a node does not know what is on its disk. And SQLite must map that file for as long as other processes read the database.

**Test.** `tests/runtime/node/test_disk_errors.py` and `tests/cluster/test_failing_disks.py`.

**Cost.** These alarms are only in `overfly.log` and on the launcher's output, and not in the node's event log.
