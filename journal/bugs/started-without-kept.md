# A start was logged without what it found

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.** On a full disk a node logged `started`, and died when its `kept` events did not fit. The record then read as if its pieces were lost,
until a later start had logged them.

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Cause.** Those events say one thing, but were written one by one.

**Fix.** A core logs them within `Host.logging_together`. They reach the file in one write, and a write that fails is cut off again.
That covers a station's products too, and a node that is killed while it reads its disk.

**Tests.** `test_a_start_is_not_logged_without_the_pieces_that_it_found` and `test_events_that_belong_together_leave_none_behind_on_a_full_disk`.

**Cost.** A start holds its events in memory until it has read its disk. One that fails before then logs no `started`. A kill in the middle of the write
itself can still leave a part of it.
