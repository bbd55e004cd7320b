# A spared product misled an open console about expiry

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** If the oldest product was spared, because a job was reading it, the list showed no product as expired. A spared one among expired ones was shown as expired.

**Found by.** A review of the code (model-run), and then a test in the browser.

**Cause.** The console bisected the jobs in the order of their ends, as if expiry had no exceptions: see [the earlier bug](an-open-console-missed-expiry.md).

**Fix.** `GET /v1/expiry/horizon` states the horizon to any token, with those spared jobs that it may see. The bisection is gone, and one request replaces two or more.

**Test.** `test_a_spared_product_neither_looks_expired_nor_hides_those_that_are` in `tests/api/test_console.py`, and `test_the_horizon_names_a_spared_product_only_to_those_who_may_see_it`.
