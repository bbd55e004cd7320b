# One wrong read deleted a piece

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** A read that gave wrong bytes once cost a good copy. A host whose reads go wrong now and then could so lose every copy of a capture.

**Found by.** A tester of faults on real processes, reading the code.

**Cause.** `Store.read` took one failed checksum for damage.

**Fix.** The piece is read three more times, with its cache dropped, and is deleted only if all give the same wrong bytes. If they differ, it counts as unreadable, and is kept.

**Test.** `test_wrong_reads_in_orbit_delete_no_piece`.

**Cost.** Three more reads of a damaged piece. Bytes that are wrong in the same way four times still count as damage. To keep such a piece too, a store would have to hold what it has logged as `released`.
That breaks no promise: a node that keeps getting the same wrong bytes has a corrupt copy, which promise 2 lets go. It is logged as such, a saved piece has another holder, and any other is made again.

**A second fix.** For a small piece, which is in the database, the kernel's cache was not dropped, so all four reads could come from one bad page. To open and close that file would have dropped SQLite's locks. The disk now keeps a descriptor of it until it is closed, and drops the whole database's cache before such a read. `test_a_small_piece_outlasts_wrong_bytes_in_the_kernels_cache` shows it.
