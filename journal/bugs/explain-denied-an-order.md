# `explain` said that a delivered order was never admitted

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** For the key of an order in parts, it advised ordering again.

**Cause.** It asked only for a job of that key.

**Fix.** It also asks for an order, and names a job of that.

**Test.** `test_explain_knows_an_order_from_a_job_that_was_never_admitted`.

**Cost.** None.
