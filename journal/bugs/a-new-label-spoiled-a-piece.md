# A new label made a wrong read of a small piece last

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by** a review of [the fix before](setting-a-piece-aside-spoiled-it.md) (model-run).

**How it showed.** A device read one bit of a pack wrongly for a while. The node released another piece of that pack meanwhile, and the bit was then wrong on the disk.

**Cause.** SQLite writes a changed row whole, with the bytes as it has just read them, and custody changes a piece's label several times.

**Fix.** The disk checks a small row's pieces against their checksums before it relabels the row, and writes the very bytes that it has checked. If any is wrong, the row is left alone, and the new label goes in a row of its own, in the bucket `relabelled`. No query and no sync is added. A relabelling and its sync took 0.37, 0.61 and 1.86 ms for rows of 4, 32 and 128 kB, and 0.39, 0.59 and 1.85 ms without the check (medians of 600).

**Test.** `tests/dtn/test_wrong_reads.py`, on a real database in which one bit is wrong for a while.

**What is left.** Up to a kilobyte at the start of each row shares a page with other rows, and a write to any of those writes that page back. A move of a small part to another bucket is not checked either. `tests/known_issues/test_shared_pages.py` shows the first. These ways were weighed on paper, and none was built.

| option | why not |
|---|---|
| Pad each row, so that its data has pages of its own | The row's key and the start of its label would still share a page, and a wrong bit there loses the row. |
| Check the neighbouring rows before each commit | Python's `sqlite3` does not say which pages a write has changed. A node also cannot tell wrong reads that repeat from lasting damage, and must go on writing after that. |
| Give each page a checksum | SQLite has that only as an extension in C, which Python's builds lack. |
| Put every piece in a file, with its label | This would do, and costs two more syncs for each piece in custody. |
