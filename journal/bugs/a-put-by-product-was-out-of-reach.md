# A product that was put by could not be reclaimed

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** `overfly reclaim` refused a good small product that had met a read error as it [made way](first-old-disk-destroyed-a-product.md).
Of two that had made way at one site it gave only the later, and if both had the same attempt, as across a restore, the second replaced the first.

**Found by.** A tester of an earlier fix, reading the code, and then a test in the simulator.

**Cause.** The product's CRC was worked out from that one read. And nothing but its attempt told it from another.

**Fix.** Its name on the disk ends in its SHA-256, and it is not read as it is put by. `reclaim` holds a small one against that sum, names the others that the folders have, and gives any of them with `--sha256`.

**Test.** `test_a_product_that_cannot_be_read_as_it_makes_way_can_be_reclaimed_later`, and the one after it.

**Cost.** One more option.
