# A restarted site took back a removed product

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by.** The swarm, in CI (seed 10000100040000002).

**How it showed.** A site woke from a pause during which a product had been deleted, and had another site copy it. That site had restarted and could not yet read the records. The copy stayed on its disk for up to two hours, until a sweep came to it.

**Cause.** The reaper's place is on the disk, but what tells a site that a product is removed is only known once it has read the records. In between, the site takes a copy that its reaper has passed and never comes back to.

**Fix.** Once its reaper has first caught up after a start, a site goes through its list of products and discards the removed ones. That reads no product. To refuse the copy on the disk's word would be wrong, since that disk may be from before a restore that has brought the product back.

**Tests.** `test_a_copy_that_a_site_takes_between_its_start_and_its_first_look_at_the_records_is_discarded`.
