# A large order got 503 at each site in turn

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed** (K68). A client that picked another site at each try had 13 of 52 tries of a large order taken, under faults.

**Found by.** The fault check of the order desk (model-run).

**Cause.** A request that takes over 8 s is answered 503, and each site kept only its own cuts. A try that came while the one before was still being
cut was cut again, after a rest.

**Fix.** A cut that took over 2 s is left in one of 16 slots of the records, where every desk looks first. Tries at one site share one cut. Backups
and restores leave the slots out.

**Test.** `tests/desk/test_cuts.py`, and `test_tries_that_overlap_share_one_cut` in `tests/desk/test_worker.py`.

**Cost.** Each order takes one more read, and the records may hold 16 more areas.
