# A site with a full disk could not start, so nothing could be deleted

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by.** Independent testing of storage (model-run), as part of storage 2.

**How it showed.** Two of three sites ended at every start with "database or disk is full".

**Cause.** The file that had been cut short was deleted only after the database had been opened, which writes. And each start makes a new etcd member, which sets 128 MB aside for its logs beside those of the last.

**Fix.** A node whose disk has run out first deletes such files and etcd's scratch space. With under 136 MB free, etcd runs under a seccomp filter that denies it `fallocate`, so its logs grow as it writes. A ballast file was rejected: folders that were already full have none, and etcd would take its room at once.

**Tests.** `test_a_full_disk_gives_up_only_drafts_and_scratch_space_to_start` and `test_etcd_sets_no_room_aside_on_a_disk_that_is_short_of_it`. Folders on tmpfs that `b34e4619` had filled started with all 13 products, and delivered the other 14 jobs once those were deleted.

**Cost.** Nothing on a disk that has room. The filter is written for x86-64 and ARM64 only.
