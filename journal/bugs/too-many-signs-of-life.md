# Too many signs of life

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** With no fault, Node's `fetch` could never place a STAPI order that tried three days or more. Of eight tokens that it made at once, three or four
ended in `bad response`, and one of those had been made.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** A fifth question to a client needs a `100 Continue`, and Node hangs up on one that it has not asked for. Each later day of an order took two questions, and
each lost swap of the tokens one.

**Fix.** An order tries its later days in dry runs, which change nothing, and is submitted again only for a day that may fit. Its first refusal still overtakes any try that was given up.
After a lost swap, the audit trail shows whose tokens were changed, and the client is asked again only if its subject's or its own was.

A lock on the tokens would have let one stalled client hold up a revocation. No other interim answer is better, since Python's `http.client` skips only 100.
So a fifth question still gets one. That now takes many changes to one token at once, or an order that others overtake on several days.
It breaks no promise: HTTP has every client accept an interim answer, the reference warns of this one, and a client that hangs up has lost one try, as it might on any network.
A client that sends `Overfly-Confirm` gets none.

A tester of that fix found that a day whose dry run was turned away was still submitted, so two other dry runs were enough to bring the bug back.
Such a dry run is now asked for again, for 30 s, and then the order gets 503: `test_a_day_whose_dry_run_is_turned_away_takes_no_signs_of_life`.

**Tests.** `test_days_on_which_an_order_does_not_fit_take_no_signs_of_life`, `test_changes_to_different_tokens_at_once_ask_each_client_once`.

**Cost.** An order that fits only on a later day is planned twice for that day, and its dry runs queue with other dry runs. A lost swap takes one more read of the records.
