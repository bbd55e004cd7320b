# An order for spares froze a healthy satellite

**How it showed.** With `piece_mb = 0.1`, a satellite that wanted spares of 15,000 pieces did nothing for 35 s of wall time, and was called down.

**Found by.** A tester of [an earlier fix](bug-lone-piece-in-a-surge.md), on real processes.

**Cause.** For each lone piece, it looked at every other piece of that output.

**Fix.** It decides once for each output whether that was ever copied. The rule is the same.

**Test.** `test_an_order_for_spares_looks_at_each_piece_only_a_few_times`.

**Cost.** None.
