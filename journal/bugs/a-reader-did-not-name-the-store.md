# A reader that the object store held up failed for an unknown cause

**Mechanism.** The object store and expiry. **Harm.** Wrong answer.

**How it showed.** The store was down for five hours. A job that read two products from it failed four hours after its deadline, and its reason said that the cause was unknown. With a capture of its own, it blamed two healthy sites.

**Found by.** A review of the swarm's rules (model-run).

**Cause.** The reason was made from the nodes that had set the job back, and the store is no node.

**Fix.** The site already reports which inputs wait for the store. The reason now names the store and the product, and says what to do.

**Why the job does not wait longer.** Every job is given up four hours after its deadline at the latest, and clients rely on that. A store that is down cannot be told from one that is gone, just as with a silent station. A job that waited for ever would also keep its inputs from being deleted, and hold its owner's quota.

**Left.** The check lets only a node's fault excuse a failure, so it still flags this one. And a reader with captures of its own got 15 new plans in an outage of an hour. Both are known issues.

**Test.** `test_a_reader_waits_as_long_as_any_job_may_and_then_names_the_store`.
