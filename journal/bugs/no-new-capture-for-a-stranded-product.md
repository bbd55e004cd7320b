# No new capture for a stranded product

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed (B16).** A satellite without crosslinks restarted, missed its pass, and had no other for hours. Its job failed, although the same
order, placed afterwards, was delivered before that job's deadline.

**Found by.** The review at `3e71279`.

**Cause.** `Work.branches` offers a new capture only while the product and the whole merge stage must run anyway. Once the product existed, a
repair could only try to bring it down.

**Fix.** If that repair is refused or would be late, `Planner._or_made_again` plans once more as if the product and the merge stage were lost. That plan
is taken if the first was refused, or if it is on time. The old product is kept, as any replaced attempt is. It is not tried for a product that has landed,
nor in place of a late plan if a new capture could be cloudy.

**Test.** `test_a_tile_is_captured_again_if_its_product_cannot_come_down_in_time`.

**Cost.** A second search for each repair that is late or refused.

The case had a fleet with one control site, which is now refused. It is played with two.
