# `saved` counted a copy that was known to be lost

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L6).** The first pieces of an output went to a neighbour that was then erased. Their maker logged that failure, sent the
rest elsewhere, called the output saved, and freed its inputs.

**Found by.** The review at `3e71279`. The swarm showed it too, in seed 49730116.

**The cause.** `Custody` remembered which pieces had been confirmed, but not by whom or when.

**The fix.** It remembers the nodes on each copy's route, and the time. When the last piece is confirmed, each copy on a node that has since
been missed or blamed gets a spare, and the output is saved once those are confirmed. A station has no contacts with other stations, so it
doubts one that has fallen silent or restarted.

**The test** is `test_an_output_is_not_called_saved_for_a_copy_on_a_holder_that_has_failed`.

**The cost.** After a missed contact, pieces that were in fact safe are sent once more in idle time, and the inputs stay until then.
