# A monthly order skipped the short months

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** `--every month` from 31 January had no period in February, and said nothing.

**Cause.** It is sent as `FREQ=MONTHLY`, for which RFC 5545 leaves out a month that lacks the day.

**Fix.** That one rule now takes the last day of such a month. Any other rule is read as the RFC says.

**Test.** `test_every_month_has_a_period`.

**Cost.** Such standing orders have up to five more periods a year.
