# An image of a machine passed for its original

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** An image has the machine's id, its paths and its inodes. Started while the original was stopped, it could delete the original's objects.
The opposite went wrong too. A fleet whose disks were all replaced within a minute took itself for a copy, since a site vouched for the others only by renewing the mark.

**What cannot be done.** To start an image of a stopped machine is the same as to boot that machine, in every byte that a program can read from its disks.
So a fleet that deletes after a reboot of all its machines, without anyone's word, also deletes as an image. One of the two has to go, and to keep an object for too long can be undone.

**Fix.** A site's place now comes from the kernel's `boot_id`, the volume's device and sequence numbers, the inode and the path. The mark names one *tenure* in place of every site's place.
A site holds the tenure only in the place where it got it, and heartbeats hand it on at once, without the store or the records.
A restart of the processes or containers needs nobody, and neither does a reboot while any other site keeps its machine up.

**Options that were dropped.**

| option | why not |
|---|---|
| Deletions wait for some days, or go to a bin | The original may stay stopped for longer. |
| The tenure is kept in memory only | It would also catch a snapshot of a suspended machine in which the fleet was stopped, but every restart of `overfly up` would need an operator. |
| The board's UUID or a network address stands in for the boot | Only root can read the first, containers get a new one of the second, and a hypervisor may copy both. |
| The tenure alone, without the count in the records | It would halve `tenancy.py`. But a snapshot with its memory has the tenure, and only the count finds it while both run. So the file did not shrink. |

**Cost.** After a reboot of all sites' machines at once, nothing is deleted and an alert fires until an operator deletes the mark. On a single machine that is every reboot.
Only the alert and the log said so at first, and a fleet on one machine seldom has alerts. `overfly status` now says it too, with the object to delete. The deletions that have waited are then made.

**Left.** A snapshot that is resumed with its memory has the same `boot_id`. It is found only if the original has renewed the mark since.

**Later.** [A bin](../a-bin-and-known-stores.md) took the place of the boot's number.

**Test.** `test_all_disks_may_be_replaced_within_a_minute`.
