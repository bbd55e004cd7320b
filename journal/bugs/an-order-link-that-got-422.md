# An order link that got 422

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** The body of the `create-order` link of a STAPI search's collection was refused, since it had no `order_parameters`.

**Found by.** A tester of the clients, on real processes.

**Cause.** The library leaves that field out, and only each opportunity's link was mended.

**Fix.** The method that makes both links adds it.

**Test.** `test_every_order_link_of_a_search_can_be_followed`.

**Cost.** None.
