# A remembered sum vouched for a bad copy

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** Independent testing of the path of the data (model-run), reading the code.

**How it showed.** A site reported a large product as whole though a piece had gone bad since it was summed, so that copy could be one of the two of a delivery. A first scenario with a whole fleet passed without the fix, and was not traced.

**Cause.** A small product is read for each report. A large one was read once, and its sum was remembered for good.

**Fix.** A report begins another reading once the last is 2 wall seconds old, or ten times as old as it took. A sum vouches for twice that, or for 20 wall seconds if that is longer. A shorter time would let it lapse between the reports of a station with hundreds of jobs, which would then seem unable to read. A product that waits for its second site is so read for up to a tenth of the time.

**Test.** `test_loose_pieces.py`.
