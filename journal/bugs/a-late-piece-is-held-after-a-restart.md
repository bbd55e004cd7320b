# A piece that was written too late is held after a restart

**Mechanism.** Custody and second copies. **Harm.** Wrong answer.

This bug is open.

**Found by** the outside fault check, seed 13902, with 0.35 s added to each sync of the stations. It broke on `two-copies`, for two products.

**How it showed.** Both products were whole on the disks of two sites. But each second site had logged one piece only as `kept`, and never as `stored`.

**Cause.** A station [leaves a late piece on its disk](slow-stations-refused-every-piece.md), and holds it only if it comes again. After a restart it holds all that it finds.
That `kept` is true. But the contract wants `stored` before anyone is told of a copy, and this one missed its deadline.

**Fixes that were weighed, and not tried.** A piece that comes again is taken without a write, so the disk is the same before and after.
A mark on the disk needs two more slow syncs, and a crash before it is cleared would delete a piece that was logged as `stored`.
To log `stored` at the start breaks the limit from a piece's last byte. To delete late pieces brings back stations that take nothing.

**Test.** `test_a_station_holds_only_pieces_that_it_has_logged_as_stored` is expected to fail.
