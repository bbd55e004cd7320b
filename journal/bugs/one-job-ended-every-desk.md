# One job ended every order desk

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed.** K29: once a job whose outline had a ring of one point was delivered, each desk died, and again at every start.

**Found by.** A review of the code (model-run).

**Cause.** GEOS raised on that ring when the catalogue worked out the footprint, and nothing between there and the desk's main task caught an error.

**Fix.** Every outline that a job may have now has a footprint that is an area. Rings that enclose nothing are left out, and if no valid area is left
the box around the outline counts. We did not refuse such jobs: they are valid, their products are sound, and stored ones must be listed anyway.
`desk/failures.py` has the one rule for other errors: each is reported, and costs only its job, order or round. A listing goes through the index's own
function before it joins a batch.

**Test.** `tests/imaging/test_footprints.py`, with seeded random outlines, and `tests/desk/test_keeper.py`.

**Cost.** Each new item's geometry is parsed twice.
