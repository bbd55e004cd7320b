# A salvage left its own files in the way

**Mechanism.** Disks and job records. **Harm.** Other broken promise.

**Found by.** Independent testing of the path of the data (model-run).

**How it showed.** One bit flipped in the database of a site whose disk was 74% full. The site fetched 3 of its 11 products, and then stayed full and unready, with 570 MB of good files in `damaged/blobs`.

**Cause.** A salvage sets aside the files whose rows it has lost. Only the next salvage deleted them, and the reserve has no room for a second copy of the files.

**Fix.** Those files count as free room, and give way once less than 500 MB is really spare. They all go when the site has its share and lacks no product. To delete them at once was rejected, since after a second damaged disk one may be a last copy. They are not reused: a large product's parts cannot be put in order without their rows.

**Test.** The tests of the files that a salvage has set aside in `test_room.py`, and `test_a_site_drops_the_orphans_of_a_salvage_only_once_it_lacks_no_product`.
