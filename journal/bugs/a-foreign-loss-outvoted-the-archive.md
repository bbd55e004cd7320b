# Another fleet's loss outvoted the archive

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** One control site had the folder of another fleet, which had once accepted a loss. After `overfly accept-loss`, every site served that fleet's archived job,
and a real one answered 404, though the latest records and two disks had it. A folder from before a restore could do the same.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [The disk that knows of the latest loss counted](each-loss-was-judged-apart.md), and a digest vouches only for a segment of its own era.

**Fix.** If one site's folder would displace a segment, a record or a product that another site has, and the records do not know of that loss, `accept-loss` refuses and names both sides.
So it does if the records would overrule as many disks as bear them out, since they may have come with such a folder.
A vote would only move the bug: the sites send just the same if this fleet accepted that loss on empty disks, and two of them have since got their old ones back.
A name for each history would not decide that case either, and the folders of earlier versions have none.

**Tests.** `test_a_loss_is_not_accepted_while_a_folder_of_another_history_would_displace_the_archive`, `test_one_disk_of_a_fleet_that_accepted_a_loss_does_not_displace_the_archive`
and the six after it.

**Cost.** The fleet also stays down if the folder is merely its own from before an earlier loss, and the records cannot settle it, until an operator moves it aside.
The request waits up to 8 s for the verdict. Nothing on the disks changes. A folder that contradicts nothing is still believed, and so are records that more disks bear out than not.
