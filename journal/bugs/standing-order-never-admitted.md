# `cancel` and `status` said that an active standing order was never admitted

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** After `overfly cancel KEY` had said so, the standing order went on ordering.

**Cause.** The commands asked only for a job and for an order.

**Fix.** Before they say so they ask for a standing order, and name the commands that reach it.

**Tests.** `test_a_standing_order_is_not_said_never_to_have_been_admitted`.
