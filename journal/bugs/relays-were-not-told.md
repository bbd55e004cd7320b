# Relays were not told that the origin was lost

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L7).** A product's maker was erased while relays waited for passes. Ground control knew within a minute, and pieces stayed
on one relay until they landed. A relay that did hear of the loss waited 75 minutes all the same.

**Found by.** The review at `3e71279`.

**The cause.** Only a repair's command told of a loss. A relay has no command, and a product's lost copy causes no repair. `921a10a` had
also removed the rule by which a relay acted on such word, and had changed its test from 10 minutes to 75.

**The fix.** `ground/jobs/losses.py` tells every holder and relay of a needed output when another holder is down, has restarted without it,
or reports a piece less. A relay at which a detour waits reports the job, so that it can be told. A node with such word sends a spare at once.
So does a relay that has missed the origin itself, or whose detour must wait over an hour.

**The tests** are `tests/ground/jobs/test_losses.py`, `test_of_a_product_whose_maker_is_lost_while_relays_wait_for_their_passes`, and
`test_a_relay_leaves_a_spare_of_what_may_be_alone_for_long`. That one is back with its 10 minutes. It now asks for a spare after a silence
even if the wait is short. Its origin is now a satellite of the fleet, since a relay that starts drops a route that names an unknown node.
The case that first showed the wait needs the same change.

**The cost.** A telecommand has a new field, `lost`. Word names a node and not a piece, and most nodes that go down come back with their data,
so many spares turn out not to have been needed. They take idle link time, and the share of a store that plans leave free.

On the first three hours of the reference day with churn (728 jobs), with this fix and others made at the same time:

| | before | after |
|---|---|---|
| time to a new second copy, median and longest | 419 s, 1,010 s | 318 s, 748 s |
| data moved | 7.58 TB | 7.73 TB |
| wait, p95 | 3,148 s | 3,159 s |
| CPU time of the simulation, one run each on a busy machine | 336 s | 390 s |

**Found later.** A node took a relayed piece's arrival for proof that its origin still had it. So word of a loss that had been noticed before
that arrival caused no spare, and the piece was alone for 75 minutes after all. At a station it was so even if the word came first. A piece now
remembers when the transfer that brought it was planned, and any loss of its origin since then counts. The label of a stored piece has a new
last field for that, `relayed_from`, and older labels are read as before. The tests are
`test_a_piece_that_overtakes_word_of_the_loss_of_its_origin_gets_one_spare` and `test_a_station_sends_a_spare_of_a_relayed_piece_whose_origin_is_lost`.

That field was set only after the label had been written, so a holder that restarted took the relay for the other holder, and ignored word of the
origin's loss. It is now written with the piece, in the same write. The test is `test_a_holder_that_has_restarted_still_knows_on_which_origin_it_counts`.
