# A cut of some links was recorded as a whole partition

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** The check rejected `previewed` at a site that still had the job records, in seeds 1100000102007466 and 1000000102000003. The swarm dropped that complaint, and another about pieces that had crossed an open link.

**Found by.** The swarm, and a review of the code (model-run).

**Cause.** A file of faults has no cut of single links, so the swarm wrote down the partition of which the cut was a part.

**Fix.** The `fault` events of such a cut name its `links`, and say whether it `spares_records`. The check goes by those for pieces and previews, and both waivers are gone.

**Tests.** `test_a_site_that_has_lost_some_links_serves_one_only_if_it_still_reaches_most_records` and `test_a_piece_may_cross_a_partial_cut_only_in_a_direction_that_is_open`.

**What remains.** As an excuse for a late job or copy, a partial cut still counts as the whole partition.
