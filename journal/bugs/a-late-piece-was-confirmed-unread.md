# A late piece was confirmed unread

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by.** Independent testing of the path of the data (model-run), reading the code.

**How it showed.** A station confirmed a piece whose bytes had gone bad on its disk, and dropped the good bytes that had just come.

**Cause.** A piece that was written too slowly waits on the disk until it comes again, which can take hours. It was then taken as durable without a read.

**Fix.** It is read and checked first. If it is bad or unreadable, the new bytes are written in its place. That costs one read of each such piece.

**Test.** `test_a_slow_piece_that_has_gone_bad_is_not_confirmed_until_good_bytes_are_durable`.
