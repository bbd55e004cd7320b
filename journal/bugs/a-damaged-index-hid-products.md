# A damaged index hid products

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** After one flipped bit in a site's catalogue, its searches missed a product or stayed at 503.

**Found by.** Independent testing of the clients (model-run).

**Cause.** Only a row's numbers had a checksum, and every operational error of SQLite's was taken for a full disk.

**Fix.** A checksum covers each row's columns, and the cursor. At the start the tables' definitions and SQLite's own integrity are checked too, and
each row is verified again when it is used. Any error but the disk's has the index built again.

**Test.** `test_no_flipped_bit_gives_a_wrong_answer_or_a_lasting_error` in `tests/desk/test_index.py`.

**Cost.** Each site builds its index again once. A desk reads all of its index when it starts; we have not timed that for a large one.
