# STAPI answered 500 for the last date there is

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** An order or a search whose `datetime` ended at `9999-12-31T23:59:59.999999Z` got 500.

**Found by.** Independent testing of the fixes for readers and clients (model-run), on real processes. No release had it.

**Cause.** The dates had become the captures' window, and turning that end from seconds back into a date overflowed.

**Fix.** The window closes no later than that of an interval with an open end.

**Test.** `test_an_order_may_end_at_the_last_date_there_is` in `tests/api/test_stapi.py`.
