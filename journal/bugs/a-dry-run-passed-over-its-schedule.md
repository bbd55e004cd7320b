# A dry run passed over its schedule

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** `overfly order --every garbage --dry-run` exited with 0.

**Cause.** The command left the schedule out of its request for a quote.

**Fix.** A quote takes the request for a standing order too, and checks its schedule as placing it would.

**Test.** `test_a_dry_run_checks_the_schedule` in `tests/desk/test_hopeless_orders.py`.

**Cost.** None.
