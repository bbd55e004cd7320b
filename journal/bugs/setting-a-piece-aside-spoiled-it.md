# Setting a piece aside wrote the wrong bytes to the disk

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by** independent testing of the fixes for data and secrets (model-run), with a device that read one bit wrongly for three seconds.

**How it showed.** The piece was set aside as it should be, but never came back, since that bit was then wrong on the disk.

**Cause.** The store noted in the piece's label that it was corrupt. A small piece shares an SQLite row with its label, and SQLite writes a changed row whole, with the bytes as it has just read them. The simulated disk keeps the two apart, so its tests passed.

**Fix.** The note is a row of its own, in the bucket `corrupt`.

**Test.** `test_setting_a_piece_aside_does_not_write_its_row`. On real processes, the tester's piece came back and its job was delivered.

**What is left.** Other writes to that row had [the same effect](a-new-label-spoiled-a-piece.md).
