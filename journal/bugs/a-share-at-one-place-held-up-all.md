# A fair share at one place held up all others

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** An order's far site waited behind a crowded region until its light had gone, and failed. A STAPI order got 409 for the share of its first day, though four later days were free.

**Cause.** The desk and STAPI took every limit for one that holds at any place and start. A fair share, like a load that will pass, is measured at one of each.

**Fix.** `holds_for_every_job` says which limits do. Any other refusal that will pass holds up only the parts at the same place, and STAPI goes on to later starts.
A search that finds nothing for want of a share still gets 409.

**Tests.** `test_a_crowded_place_keeps_out_no_part_that_lies_elsewhere` and `test_a_fair_share_that_is_used_up_on_one_day_leaves_the_next`.

**Cost.** While the whole fleet is crowded, each round of an order makes a refused try at each of its places.
