# Some 503 had no `Retry-After`

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** While sites waited for others, or had lost the records, `/readyz` and calls with a session got 503 without the header.

**Found by.** Independent testing that held a record of clients' calls against the promises (model-run).

**Cause.** Three layers had been wrapped around the one that adds it.

**Fix.** `make_front` builds all layers, and that one is the outermost.

**Test.** `test_a_site_that_waits_for_others_or_has_lost_the_records_says_when_to_ask_again`.
