# An order was taken for a window that was too far off

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** An order with a window 40 days off got 201, and failed a moment later.

**Cause.** The desk's dry run of one tile passed over every refusal, since most are for want of room.

**Fix.** If the window is over 30 days off, and that dry run is refused for no quota or pause, the order gets that refusal.

**Test.** `test_an_order_is_refused_if_its_jobs_cannot_wait_for_their_window` in `tests/desk/test_hopeless_orders.py`.

**Cost.** None.
