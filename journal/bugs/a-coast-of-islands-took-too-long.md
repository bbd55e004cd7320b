# A coast of thousands of islands takes too long to cut

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** Such an order is refused once cutting it has taken six seconds of processor time. **This is open.**

**Found by.** A review of the project's own records (model-run).

**Cause.** Each try at an outline unites, widens and simplifies all the islands of a tile, and a tile with too many is halved and tried again.

**What was tried.** Bounds and intersections are now taken for all shapes at once, islands that touch nothing are not united, and the narrowest gap is sought among near pairs only. The parts are the same, byte for byte.
Five made-up coasts of 1,000 to 10,000 islands took 1.0, 5.0, 2.1, 7.4 and 8.3 s, and now take 1.0, 3.7, 1.5, about 5 and 5.7, in single runs on a busy machine.
To leave out the union in the outline itself gained little more, and changed the outlines, so it was not kept.

**Test.** None, since only the time has changed. `tests/orders` holds the outlines.
