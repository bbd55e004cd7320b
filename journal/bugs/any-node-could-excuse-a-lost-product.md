# Any node could excuse a lost product

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K87 and K93.

**How it showed.** `overfly check` let both copies of a product go after a satellite's `removal_asked`, after a removal that was never written, or after a bare `uploaded`.

**Cause.** It believed those events.

**Fix.** A control site must have asked for the removal, and some site must then have written it or read it in the job records. The reaper logs `removal_found`, in case the writer dies.
An upload needs the product's checksum, and a client must have fetched the product after the sites released it.

**What remains.** A record has no client's deletions and no policy. The swarm holds each removal against those.

**Cost.** With an object store, the last round of a run fetches every product again. Each site logs one more event for a deletion.

**Tests.** `test_a_removal_that_nobody_ordered_excuses_no_lost_product` and `test_only_a_client_s_fetch_shows_that_the_object_store_has_a_product`.
