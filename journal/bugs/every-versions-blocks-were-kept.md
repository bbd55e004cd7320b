# Every version's blocks were kept

**Found by** a review of the code (model-run), as K75.

**How it showed.** By reading, a host kept one table of each block for every version of the last ten days.

**Cause.** Each block was made from the stored table of the version before, and `added_in` searched through those tables.

**Fix.** A mended block notes which version added each contact, and the tables between are not written. The keeper drops the joined tables of all but the last three versions. K75 also names the archive's digests and the catalogue's index, which this does not touch.

**Tests.** `test_a_block_is_made_after_hundreds_of_versions_and_no_table_between_is_kept`.

**Cost.** A mended block has four more bytes for each row. Older files are still read.
