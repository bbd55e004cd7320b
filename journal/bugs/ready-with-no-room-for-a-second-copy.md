# Every site was ready while a second copy had room nowhere

**Mechanism.** Products on the ground. **Harm.** Wrong answer.

**Found by.** Independent testing of the ground disks (model-run).

**How it showed.** One site was lost, and the other four had too little room to copy all its products. All four were ready, and replacing one of them lost a product.

**Cause.** A copy that had room nowhere kept only the product's usual sites from being ready, and not a stand-in.

**Fix.** A stand-in is not ready either while such a product is on a single disk.

**Tests.** `test_a_stand_in_is_not_ready_while_a_second_copy_has_room_nowhere`.

**Cost.** With one site down and the others full, those are not ready until it returns or room is made. They go on serving.
