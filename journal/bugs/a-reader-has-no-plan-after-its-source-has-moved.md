# A reader has no plan after its source has moved

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, with announced outages.

**How it showed.** Cells were moved for an announced outage, within their reader's time to spare. The reader found no new plan, and was logged as set back, though no node had a fault. It was delivered on time.

**Cause.** Outages had also been announced for the sites of its inputs, and no new plan may use those. A source is moved without knowing whether its readers can follow.

**Fix.** None yet. The source and its readers would have to be [moved in one commit](../when-a-source-is-needed.md).

**Tests.** `test_a_reader_is_not_set_back_by_outages_that_are_only_announced` is expected to fail.
