# A surplus copy stayed for hours

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed (B19).** In seed 13230007 a piece stayed on five holders for over three hours.

**Found by.** The swarm, seed 13230007, in the review at `3e71279`.

**The cause.** An origin keeps its copy while relays count on it. Repairs had replaced three of its transfers, whose pieces travelled on for hours.
Ground control knew only the latest plan, so four times it chose that origin to delete the piece, and four times the origin declined.

**The fix.** A report lists such pieces as `backing`. Their holder is not asked to delete them, and is the first choice as the third keeper.

**The tests** are `test_the_third_keeper_is_a_holder_that_must_keep_the_piece_anyway` and
`test_an_origin_reports_the_pieces_that_it_must_keep_for_a_transfer_that_a_repair_has_left_out`.

The seed now passes, though seeds drift, so these tests are the evidence.

**The cost** is one more field in a report. If two origins of one piece are in that state at once, both keep it, since safety comes first.
