# A deposed leader had a saved capture deleted

**How it showed (L1).** A paused leader woke while no site led, and heard of an attempt that its successor had planned. A saved
capture went from three holders to none, with only pauses and reboots.

**The cause.** Only writes were fenced. Superseding an attempt and ordering it deleted take no write, and any attempt that was not in
the leader's plan counted as an old one.

**The fix** has three parts.

- Whatever follows from no write and can do harm waits for a read of the records that begins after the decision (`ground/jobs/fence.py`).
  That is `superseded`, every order to delete, and commands that are repeated or were held back.
- An attempt with a number beyond the plan's revision is never taken for a replaced one.
- An attempt is superseded only while its successor still has two holders. It had been enough that it was once saved.
  The same goes for an order to delete the inputs of a saved output.

The other orders need no fence. Word of a job's end follows a write or a read of that end. Cancelled crosslinks are written first, and a
schedule of passes carries its term. A probe, a sighting, and a request for a spare or a confirmation delete nothing.

**The tests** are `tests/simulation/test_deposed_orders.py` and
`test_an_attempt_is_not_superseded_by_one_that_was_saved_and_has_lost_a_holder_since`.

**The cost** is one read of the records for each batch of such orders, which leave that much later.
