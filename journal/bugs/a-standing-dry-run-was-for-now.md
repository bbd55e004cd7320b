# The dry run of a standing order was for now

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** An order that starts in a week was said to arrive tomorrow. Another was said to fit, and its periods at night then failed.

**Cause.** The quote worked out the first period, and dropped it.

**Fix.** The parts are planned within the first period.

**Tests.** `test_a_dry_run_of_a_standing_order_plans_its_first_period`.

**Cost.** A first period that is over 30 days ahead cannot be planned, and its parts say so.

**A second fix.** The first set only the window, so `--not-before` and the deadline of `--now` still counted from the dry run, and an order with `--now` was wrongly said not to fit.
Independent testing of that fix (model-run) showed it. The jobs of the dry run now wait for the period to open.
