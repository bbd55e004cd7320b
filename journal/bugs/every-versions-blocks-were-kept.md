# Every version's blocks were kept

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by** a review of the code (model-run), as K75.

**How it showed.** By reading, a host kept one table of each block for every version of the last ten days.

**Cause.** Each block was made from the stored table of the version before, and `added_in` searched through those tables.

**Fix.** A mended block notes which version added each contact, and the tables between are not written. The keeper drops the joined tables of all but the last three versions.
A stop used to leave the tables of the earlier world for ever, and a host now deletes them.

**Tests.** `test_a_block_is_made_after_hundreds_of_versions_and_no_table_between_is_kept` and `test_a_host_keeps_its_tables_only_in_the_same_world`.

**Cost.** A mended block has four more bytes for each row. Older files are still read.

**The rest of K75.** A block goes six hours after its time, whatever its version. The catalogue's index has 80 bytes in memory for each product that is kept, and
`test_products_that_expire_leave_their_room_to_new_ones` shows that expiry bounds it.

**Still open.** The records keep a digest for each segment of the archive, which is one small entry for up to 64 jobs. `tests/known_issues/test_growth.py` shows it.
One digest for a whole run of segments would only slow that growth, and a site could then not check a single segment that it fetches. This was not tried.
