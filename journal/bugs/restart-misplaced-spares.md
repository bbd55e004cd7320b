# A restart gave the room for spares to outputs that had never had a second holder

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** A satellite restarted as two other holders of its pieces were lost, and no site led for hours. Pieces of two outputs stayed on it alone
for 5.5 and 6.3 hours, which breaks promise 2.

**Found by.** The swarm, seed 101830008.

**Cause.** An output that has never left its maker gets no spare, but the satellite knew only in memory which those were. After the restart all that it had made
wanted spares, the oldest first. So captures that had had no copy to lose filled the share of all four working neighbours, ahead of the outputs made from them.

**Fix.** When the first copy of an output is confirmed, the satellite writes that piece's other holder to disk. Outputs that show no sign of having left go last.
They still get spares, since a custody signal can be lost. That is also why the sign counts for the whole output: with a sign for each piece, the seed still failed.
The longest wait in that seed is now 1.7 hours. A true lack of room is [another bug](no-room-for-a-spare.md).

**Test.** `test_after_a_restart_spares_go_first_to_an_output_that_has_had_a_second_holder`.

**Cost.** A satellite syncs its disk once more for each output that it keeps and sends. Where room is scarce, an output of which no copy was ever confirmed waits longer for a spare.
