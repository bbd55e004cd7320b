# Products were forwarded again to sites that had them

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by** independent testing of [the new confirmations](confirmations-were-never-fresh.md) (model-run).

**How it showed.** If sites sent heartbeats but answered no questions for 20 s, a whole backlog of products was sent to them again.

**Cause.** A `Resend` no longer said that the sites had the product. And every station sent all that it held again each half hour.

**Fix.** A `Resend` names the sites that have reported the product, and they are sent nothing. That alone did not pass the test. So the half-hourly repeat now only offers pieces, and a site fetches those that it lacks.

**Test.** `test_a_backlog_that_is_at_its_sites_is_not_forwarded_again_while_their_answers_are_awaited`.

**Cost.** One more field in a message, and a round trip for a piece that only the repeat brings.
