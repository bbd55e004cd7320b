# Foreign segments outlasted their check

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** Two ways. A site's disk shared the fleet's segments and ended in one that another history had given up, as a disk from before a restore may. The site counted
that empty segment, and answered 404 for the jobs of the real one until its scrubber came by. And another fleet's disk kept the segments that it had sealed after a loss of its own.
The next accepted loss took their jobs for this fleet's.

**Found by.** A tester of [an earlier fix](nothing-vouched-for-a-segment.md), reading the code. Its mender showed both in the simulator.

**Cause.** The last segment with jobs was taken to vouch for the empty ones after it. And a wrong segment took only the later ones of its own era aside with it.

**Fix.** The count starts at the last segment that the records vouch for, and the head says which after it are empty. A wrong segment also takes aside each later one that the head does not include.

**Tests.** `test_a_segment_that_only_another_history_gave_up_does_not_count_here`, `test_what_a_foreign_disk_sealed_after_its_own_loss_does_not_come_back_at_the_next`.

**Cost.** A site whose archive ends in segments that were given up writes those again at each start.
