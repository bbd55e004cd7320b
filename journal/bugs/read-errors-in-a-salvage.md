# Occasional read errors made a salvage drop good products

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** For 20 s, 2% of the reads of all sites' disks failed. No byte was changed, and 2 of 13 delivered products were lost for good.

**Found by.** A tester of [an earlier fix](deleted-on-a-bad-read.md), on real processes.

**Cause.** SQLite reports a read error as damage, and needs a read for each kilobyte of a row. A salvage gave a row up after one round that gained nothing. Its check
of the device made one read for each megabyte, and so nearly always passed.

**Fix.** That check reads page by page, as SQLite does, and a row is given up only after ten such rounds. Errors that are frequent enough to hide a row ten times also fail
the check, which interrupts the salvage with nothing changed. If errors strike at random, the chance of losing a row is under one in a million at any rate. Reading the copy from
memory would be certain, but a site's database need not fit there.

**Test.** `test_a_few_reads_in_a_hundred_that_fail_throughout_a_salvage_lose_no_row`.

**Cost.** A database that really has a bad page is scanned eleven times, where it was twice. A node stays down for as long as its device keeps failing reads at random.
The fault check measured that: with one read in 200 failing at all five sites, and all five killed, none could start for the 70 s that the errors lasted. They were ready
21 s after, and nothing was lost. Such a start ended with a traceback, and now ends with one plain line: `test_a_node_that_cannot_open_its_disk_says_so_plainly`.

**Two tries to start all the same.** Both used a library that fails one `pread` in 200, and a database of 10 MB.

| try | result |
|---|---|
| Repeat the salvage's own reads up to four times | The disk opened in neither of two starts. SQLite's check of the new database met an error. |
| Also repeat SQLite's reads, through its hook `xSetSystemCall` and a Python callback | It opened in both, with every row and no salvage. Reads took about twice as long, and both processes ended with a segmentation fault. |

SQLite offers that hook only for its own tests, and a callback that fails gives it a page of zeros. The bug loses nothing, and so neither was kept. A fix needs a small library in C beneath SQLite. `tests/known_issues/test_read_errors.py` shows the bug.
