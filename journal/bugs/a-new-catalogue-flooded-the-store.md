# A new catalogue flooded the object store

**Mechanism.** The object store and expiry. **Harm.** Security hole, crash or hang.

**How it showed.** After the upgrade, with 4 s of the link for each product, the store had 131 connections at once, and a download got 503 after a minute.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A catalogue waits 2 s for a product's item, and then lists a sketch and asks for the next. The site's read of the store went on, so each site began four more every 2 s.

**Fix.** A site reads at most two products from the store at once for their descriptions. Any other waits 2 s for a place, and then gets 503. The catalogue completes its sketches one at a time, as before.

**Test.** `test_descriptions_that_nobody_waits_for_do_not_flood_the_store` in `tests/simulation/test_object_store.py`.
