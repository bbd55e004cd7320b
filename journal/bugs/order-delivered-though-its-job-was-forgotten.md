# An order was delivered though its job was forgotten

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** reading the fix for [a restored order](order-delivered-without-a-product.md).

**How it showed.** After an accepted loss of a segment of the archive, an order said `delivered` while its job answered 404. An order whose job had been
forgotten before the clerk saw it end stayed under way for ever.

**Cause.** The clerk follows the stream of changes, and no change tells of a job that is gone.

**Fix.** Once in each era the clerk asks for every job that an order counts on, and fails the parts whose jobs are gone. It first waits until every site has
given its products records again, so no part fails whose product is left. If a disk brings a product back later, its part is delivered again.

**Tests.** `test_an_order_follows_the_jobs_that_an_accepted_loss_has_forgotten` and the one after it in `tests/desk/test_clerk.py`.

**Cost.** One read for each such part after a restore or an accepted loss. Until that is done, and while a site stays down, the order has its old status.
The clerk's `Duty` has one more field.
