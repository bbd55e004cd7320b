# Many versions stopped the fleet

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 1.

**How it showed.** About 200 updates in ten days, or one OEM of 240 segments, ended the nodes with `RecursionError`, at every later start too.

**Cause.** A block of the contact plan was mended by a recursion through every version of the last ten days, and each update or segment was a version.

**Fix.** [Each satellite has its own timeline](../satellite-timelines.md). An OEM is one version, updates in quick succession share one, and a block is mended in a loop, in which most versions only trim. A folder that the bug had struck with 217 versions started again and delivered its jobs.

**Tests.** `test_a_block_is_made_after_hundreds_of_versions_and_no_table_between_is_kept`, `test_the_work_for_a_block_does_not_grow_with_the_updates` and `test_updates_in_quick_succession_share_versions_and_hold_from_the_time_that_is_answered`.

**Cost.** After 20 versions in a day an update may begin up to an hour late, or ten minutes if it moves a satellite by over 5 km. Contacts more than 16 hours ahead may be added up to 13 hours late. Versions have three more fields.
