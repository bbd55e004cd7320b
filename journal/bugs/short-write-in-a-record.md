# One short write made a record unreadable

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed (C23).** A disk filled up in the middle of an event's line, and had room again for the next. `overfly check`, `explain`
and `report` then refused the whole record.

**Found by.** The review at `3e71279`.

**Cause.** `EventLog.write` ignored how many bytes the kernel had taken, so the next event continued the torn line.

**Fix.** It writes the rest, which raises the disk's error. The file is then closed, and the torn line is dropped when it is next opened.

**Test.** `test_an_event_that_a_full_disk_cut_short_is_an_error_and_spoils_no_later_one`, in `tests/runs/test_record.py`.

**Cost.** A node restarts if it cannot log an event whole, as it already did if it could log none of it.
