# Nothing vouched for a segment of the archive

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** [A cluster's id](host-took-another-clusters-folder.md) did not help if both clusters were older than ids, if `status.json` and its spare were gone, or if one
node's folder was copied in. That site still answered from the other cluster's archive, and the rest copied it.

**Found by.** The mender of that bug, reading the code.

**Cause.** The records held only a count, so any segment with the right number and era passed.

**Fix.** The write that seals a segment also notes its digest, and so does a restore. A site counts, copies and answers from only segments that match. One that does not is set aside
on its disk with those after it, under the alarm `damaged`. A segment without a digest, from an earlier version or after a loss, gets that of the copy which most sites have.
One digest chained over all would not grow, but it cannot check a single segment, nor outlast one that is given up. A control site's own folder now names its cluster too.

**Test.** `tests/simulation/test_foreign_disks.py`, and `test_a_host_refuses_the_records_of_another_cluster_in_a_folder_without_a_status`.

**Cost.** The records grow by a key of 16 bytes for each segment. A site reads them once for each segment that it takes in, also after a salvage. After the upgrade each site takes in
its whole archive once, and an old segment that few sites have waits until all answer. Segments that an accepted loss leaves out are now kept on the disk.

**What it does not cover.** [The copy of the job records](foreign-records-won-a-recovery.md) in a folder that names no cluster. A host now refuses such a folder.
