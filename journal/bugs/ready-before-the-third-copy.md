# A site was ready before it knew of a new product

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** A review of [the fix for the third copy](a-third-copy-that-nobody-asked-for.md) (model-run).

**How it showed.** With `product_copies = 3`, `/readyz` was 200 at a product's third site for up to a second after the delivery, though that site had no copy.

**Cause.** The site read the deliveries once a second, and answered from what it had last read.

**Fix.** A site that follows deliveries reads them before it answers, and gives a new product a tenth of a second to come.

**Test.** `test_a_site_that_is_ready_has_the_third_copy_of_a_product_that_has_just_come`. Its first form read a property of the scrubber at the instant of the delivery, which no site but the leader can know of. It now asks what `/readyz` asks, at that instant, and fails without the fix.

**Cost.** One more read of the records for each `/readyz`, with three copies or on a disk that has been short of room.
