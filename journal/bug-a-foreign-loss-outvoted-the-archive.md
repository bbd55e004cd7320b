# Another fleet's loss outvoted the archive (open)

**How it showed.** One control site had the folder of another fleet, which had once accepted a loss. After `overfly accept-loss`, every site served that fleet's archived job,
and a real one answered 404, though the latest records and two disks had it.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [The disk that knows of the latest loss counts](bug-each-loss-was-judged-apart.md), and a digest vouches only for a segment of its own era.

**Fix.** None yet. A vote would only move the bug. The sites send just the same if this fleet accepted that loss on empty disks, and two of them have since got their old ones back.
Then the one disk is right. To tell the two apart, an archive must name its fleet, and a restore must give it a new name.

**Test.** `test_one_disk_of_a_fleet_that_accepted_a_loss_does_not_displace_the_archive`, whose second case is expected to fail.

**Cost.** None.
