# A quota missed the captures of cells

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the order desk (model-run).

**How it showed.** A part whose cells captured 45 GB was admitted under a quota of 20 GB.

**Cause.** Only the merging job was counted, at the size of the cells' products.

**Fix.** Admission notes the size of each cell's capture in the step that reads it, and the quota counts those.

**Tests.** `test_a_quota_counts_the_captures_of_the_cells_that_a_job_reads` and `test_an_order_shares_only_if_its_quota_has_room_for_its_cells_captures`.
