# A deposed leader had a saved capture deleted

**Mechanism.** Leaders and shards. **Harm.** Lost data.

**How it showed (L1).** A paused leader woke while no site led, and heard of an attempt that its successor had planned. A saved
capture went from three holders to none, with only pauses and reboots.

**Found by.** The review at `3e71279`.

**The cause.** Only writes were fenced. Superseding an attempt and ordering it deleted take no write, and any attempt that was not in
the leader's plan counted as an old one.

**The fix** has three parts.

- Whatever follows from no write and can do harm waits for a read of the records that begins after the decision (`ground/jobs/fence.py`).
  That is `superseded`, every order to delete, and commands that are repeated or were held back.
- An attempt with a number beyond the plan's revision is never taken for a replaced one.
- An attempt is superseded only while its successor still has two holders, or a second copy on its way. It had been enough that it was once saved.
  The same goes for an order to delete the inputs of a saved output.

The other orders need no fence. Word of a job's end follows a write or a read of that end. Cancelled crosslinks are written first, and a
schedule of passes carries its term. A probe, a sighting, and a request for a spare or a confirmation delete nothing.

**The tests** are `tests/simulation/test_deposed_orders.py`, `test_an_attempt_of_a_later_revision_is_not_taken_for_one_that_was_replaced` and
`test_an_attempt_is_not_superseded_by_one_that_was_saved_and_has_lost_a_holder_since`.

**The cost** is one read of the records for each batch of such orders, which leave that much later.

**Found later.** `superseded` is not in the records. So a new leader could rescue an attempt that its predecessor had superseded, and then
supersede the other one in its favour, while the order to delete the first might still be on its way. Two pauses and a reboot showed it.
The job's entry now lists such attempts, in the new field `rescued`, and nothing is superseded in favour of one. The other attempt then
stays in orbit until the job ends. The test is `test_a_saved_attempt_does_not_give_way_to_one_that_an_earlier_leader_has_superseded`.
