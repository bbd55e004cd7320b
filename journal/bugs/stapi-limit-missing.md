# STAPI's 409 lacked its `limit`

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed** (B27). A STAPI order over its quota was not told which limit it had met.

**Found by.** The review at `3e71279`.

**Cause.** Only the code and the reason of an answer were passed on.

**Fix.** A refusal also has `refused`, `limit` and `retry_after_s`, as from a submission.

**Test.** `test_an_order_over_its_quota_is_told_which_limit` in `tests/api/test_stapi.py`.

**Cost.** None.
