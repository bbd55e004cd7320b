# A large part kept out small ones

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** Parts of 5 km² failed as over a quota that only their order's larger parts exceeded.

**Found by.** Independent testing of the clients (model-run).

**Cause.** Any refusal for a limit ended the round, so the parts behind it were never tried.

**Fix.** A refusal for `capture_gb` holds up only the parts that are at least as large.

**Test.** `test_parts_that_are_too_large_for_a_quota_keep_out_no_smaller_one` in `tests/desk/test_clerk.py`.

**Cost.** A few more refused tries in each round.
