# Pieces that had waited out a pause were stored too late

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed (B23).** On a starved host, a site logged pieces as `stored` just over 30 s after it woke. Their station had released them by then.

**Found by.** The review at `3e71279`.

**Cause.** The deadline for storing a piece ran from when it was read from the socket. The check gave any piece its long allowance for
messages in flight after a pause too.

**Fix.** A piece says when it was sent. A station drops one that was sent before it last thawed and over five seconds ago, since it cannot know how
long ago it woke. The sender sends it again. The check excuses a pause only for the contract's time to store a piece after it.

**Tests.** `test_a_piece_that_waited_out_a_pause_is_dropped_and_sent_again` and `test_a_piece_that_is_stored_long_after_the_pause_that_it_waited_out`.

**Cost.** Such a piece crosses twice. `Forward` and `LinePiece` have a new field.
