# A station with slow syncs refused every piece from orbit

**Found by** a review of [the fix for slow disks](slow-disks-stopped-ground-control.md) (model-run).

**How it showed.** A station whose syncs took half a second stored nothing from a satellite. From another station it allowed itself a second, where the world's rules allow a quarter.

**Cause.** A piece must be durable within 10 mission seconds, or a quarter of a wall second, of its last byte. A later one was deleted, so the next try was as slow.

**Fix.** The same deadline now holds for every piece. A station leaves a late piece on its disk without holding it, and asks for it again. The piece is then durable when its last byte comes.
To keep the late piece outright would have been simpler, but breaks that rule.

**Tests.** `test_a_site_whose_syncs_are_slow_stores_a_piece_in_time_when_it_comes_again`, `test_a_slow_piece_that_never_comes_again_is_deleted`, `test_a_job_is_delivered_though_no_station_ever_writes_a_piece_in_time`.

**Cost.** Such a piece crosses twice. Custody signals have a third disposition, -2. A station that restarts meanwhile logs the piece as `kept`.

**What remains.** A write that is over two wall seconds late counts as a stall, and its piece is still deleted: `test_a_station_whose_syncs_take_seconds_keeps_a_piece_from_a_satellite`.
