# A site that woke from a pause blamed every site

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** `delivery_held_up` named all control sites, healthy ones included (K21).

**Found by.** A review of the code (model-run).

**Cause.** A site that had been paused took the heartbeats that it had missed for faults of their senders. It also named the sites that had held the product all along.
A station that heard every site and no leader named them all.

**Fix.** A site that has just woken blames the silence on itself. A leader names a product's stations only once it has itself waited for them.
A station without a leader names the last one, the claimant, and the sites that it has seen in trouble since.

**Test.** `test_a_delivery_that_is_held_up_names_no_healthy_site_that_had_no_part_in_it`.

**Cost.** One field in the news for shards. A station that is cut off from all sites still names them all beside itself, since it has waited for each.
