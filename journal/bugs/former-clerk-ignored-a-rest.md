# A desk that was the clerk for a second time ignored a receiver's `Retry-After`

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** The duty went to another desk, which was told to wait for an hour, and then went back. The receiver was called after 8 s.

**Cause.** A courier reads the stored rest when it is made, and a desk kept its couriers while it was not the clerk.

**Fix.** A desk drops its couriers with the duty.

**Tests.** `test_a_desk_that_is_the_clerk_again_keeps_a_rest_that_another_was_asked_for`.
