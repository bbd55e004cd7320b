# Link time was taken and not used

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** a review of [the fix that let spares take link time](bookings-crowded-out-a-lost-copy.md) (model-run).

**How it showed.** In one run, 410 of 1,137 `link_taken` events were followed by no stored spare. `overfly check` accepted them all.

**Cause.** A piece gave way to all waiting spares, also to those that could not cross even so, and each of their jobs was named. Spares kept their turn though the peer was refusing them.
The check asked only that both jobs had data at the node.

**Fix.** A slot is given up only if that lets a spare cross, first by the jobs that are due last. The event names the next spare alone. Once the peer refuses one, the others go last,
so the pieces get their time back. The check wants a peer to store that job's data or to log `spare_declined`, unless a fault struck the contact or the sender released some of that data.

Each figure is of one run of seed 3619319. The later run also has the other fixes of this release.

| | before | after |
|---|---|---|
| named spares that were stored | 438 of 1,154 | 77 of 93 |
| pieces that gave way, and did not cross | 396 | 248 |
| late jobs, and failed ones | 167, 13 | 148, 29 |
| wait for a second copy at p95 and at most, min | 92, 94 | 91, 126 |

**What remains.** The first spare to a full peer is still lost time. A piece does not say whether its job is urgent, so only its deadline counts. A holder does not look for idle time in later contacts.

**Cost.** The rise in failed jobs was not traced. Before the other fixes, a run without the order by deadline and without refused spares going last had 14.
With the other fixes, runs without one or both of those two rules had 20 to 24, and longest waits of 110 to 165 minutes.

**Tests.** The last four of `tests/dtn/test_pacing.py`, `test_spares_take_no_slots_from_a_refusal_until_the_peer_takes_one_again`,
and `test_link_time_that_is_taken_excuses_only_if_a_fault_has_hit_the_data_that_took_it`.
