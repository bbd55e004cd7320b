# Settling for too little

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed (W10).** With no fault, `deliver_best` delivered a tile with 100% cloud that could still have been captured clear, and one with 91%
when 64% was in hand (seeds 60900030, 60900112, 63402393 and 63400712).

**Found by.** The review at `3e71279`. The swarm showed it too, in the seeds above.

**Cause.** Once one tile could not be captured again, `_out_of_looks` settled for every tile that had ever been cloudy. That included those whose next
capture was booked, or had been taken and not yet judged. A verdict that came after a repair had replaced its capture was also dropped.

Seed 63400712 had another cause. `Precautions` took a mask that was dropped for cloud for one that had lacked room, and avoided its satellite. So the
planner could not use the look that it was given, and captured the tile again, now without a limit.

**Fix.** Only tiles that need a capture are settled for. If there are several, `ground/jobs/settling.py` asks the planner about each in turn, in
trials that reserve nothing, and keeps those that fit. A late verdict counts as a look. Cloud is no sign of a full store, and a tile that the planner
captures again in place of its look keeps its limit until the deadline.

**Test.** `test_a_tile_is_not_settled_for_because_another_has_run_out_of_time`, for tiles that are found cloudy together and apart, and `tests/ground/jobs/test_settling.py`.

**Cost.** One more search for each cloudy tile when a job settles, for at most ten minutes (`choose_s`). Such a job is delivered later, since it waits for its other tiles.

The plans of a job that keeps looks may overbook a store in the ledger, but only for data that is there already. In 95 runs without faults on stores of
4,000 MB, each with 10 to 100 orders, no job without cloud was set back. In 12 of them a job that may settle failed as `too cloudy`. In the case
that was traced, other jobs had booked the room that its mask needed.
