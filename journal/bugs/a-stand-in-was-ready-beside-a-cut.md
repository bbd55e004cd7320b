# Every site was ready while products had one copy

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** Independent testing of the core (model-run).

**How it showed.** A site was lost, and the link between the other holder and the stand-in was cut. All that were up became ready, and the next replacement lost products.

**Cause.** A stand-in never waited for a product that was out of its reach, though the holder was up.

**Fix.** It waits while any other site hears one that it does not. It also asks such a site to copy the product, and then fetches it from there. The first version only waited, so the product had one copy until the cut healed.

**Tests.** `test_a_stand_in_is_not_ready_while_it_is_cut_from_the_last_holder` and `test_a_second_copy_is_made_round_a_cut`.

**Cost.** The product crosses two links, and the third site keeps a copy until that is deleted as surplus. If no third site has room, the stand-in is not ready until the cut heals.
