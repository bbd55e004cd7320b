# A station with slow syncs refused every piece from orbit

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**Found by** a review of [the fix for slow disks](slow-disks-stopped-ground-control.md) (model-run).

**How it showed.** A station whose syncs took half a second stored nothing from a satellite. From another station it allowed itself a second, where the world's rules allow a quarter.

**Cause.** A piece must be durable within 10 mission seconds, or a quarter of a wall second, of its last byte. A later one was deleted, so the next try was as slow.

**Fix.** The same deadline now holds for every piece. A station leaves a late piece on its disk without holding it, and asks for it again. The piece is then durable when its last byte comes.
To keep the late piece outright would have been simpler, but breaks that rule.

**Tests.** `test_a_site_whose_syncs_are_slow_stores_a_piece_in_time_when_it_comes_again`, `test_a_slow_piece_that_never_comes_again_is_deleted`, `test_a_job_is_delivered_though_no_station_ever_writes_a_piece_in_time`.

**Cost.** Such a piece crosses twice. Custody signals have a third disposition, -2.

## Late pieces have a place of their own

That fix left four faults. A restart counted a late piece as `kept`. A write that was over two wall seconds late was still deleted. A piece that came again was stored even after its pass.
And the first pieces of a long output were given up before the last were written.

**Fix.** Late pieces lie in a bucket that a starting node empties, however late they were. One from orbit waits until it expires, and others while their output keeps coming.
A piece that comes again is `stored` as of that moment, since its bytes are durable. That is logged and confirmed only once a restart would find it too.

**Tests.** `tests/simulation/test_late_pieces.py`.

**Cost.** A late piece takes three syncs in place of one.

**What remains.** A kill between a commit and its `stored` still gives a `kept` alone, which the contract allows. A satellite with slow syncs still takes nothing.

`tests/known_issues/test_slow_satellites.py` shows what is left.
