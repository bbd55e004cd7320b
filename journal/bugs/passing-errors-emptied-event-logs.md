# Read errors that passed emptied the event logs

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** The sites restarted during 12 s of read errors under `events/`. A later `restore --events` forgot a delivered job, and gave its key to another.
A restore from a log with a bad sector also ended with a bare `[Errno 5]`.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** After one read error a log is replaced by the lines that can be read just then. The whole file was kept in `events-unreadable/`, but nothing looked there.

**Fix.** A file that was set aside still belongs to its log. A restore reads it, and `merge` puts its lines back in their places. A restore that cannot read a log
names it and stops, since it cannot tell whether the error will pass.

**Test.** `test_read_errors_that_pass_hide_no_event_from_a_restore_or_a_merge`.

**Cost.** If a sector stays bad, the operator must copy its log with `dd` before a restore. `explain` and `check` see the lines that were set aside only after a merge.
