# Looks that outgrew the records

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed (C5).** A job of 24 tiles with long names and outlines was cloudy again and again. Its entry grew past etcd's 10 MiB, the write
failed, and each leader resigned in turn.

**Found by.** The review at `3e71279`.

**Cause.** Every look was kept in `LiveJob.looks`, with its outline, and only the plan was checked for size. `LiveJob.revisions` grew without a bound too.

**Fix.** The entry has at most four looks of a tile, without outlines: the latest, the clearest, and the two clearest that still exist. Each carries the tile's
count of looks. It has at most 200 revisions: the first, and the latest.

**Test.** `test_the_records_keep_only_a_few_looks_of_a_tile_and_still_count_them_all`.

**Cost.** The history of a job with over 200 plans lacks the oldest repairs. The events still have them.
