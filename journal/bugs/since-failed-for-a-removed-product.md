# `--since` failed for a removed product

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**How it showed.** Desk 9: the command exited with 4, even as the repeat of an admitted order.

**Found by.** Independent testing of the order desk (model-run).

**Cause.** The client read the captures from the product's STAC item.

**Fix.** It reads the job's history, whose captures outlast deletion and expiry, with the same function as the desk.

**Test.** `test_a_change_since_an_expired_change_also_looks_back_to_what_that_did` in `tests/cli/test_orders.py`.

**Cost.** `--since KEY` makes another job than it did, so a repeat across the upgrade is refused as a different job.
