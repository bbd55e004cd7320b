# The check missed three true causes

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** It rejected a `slow_step` in seeds 56200280, 11302942 and 48307144, a `delivery_held_up` in 250302083, and a `room_taken` in 49300740.

**Cause.** It followed the queue behind a slow step only through steps that had an output. It gave a site time to recover from a stop, but not from a partition. It judged a store at the time of the event, though ground control acts on the store's last report.

**Fix.** Every step without an output is logged as `abandoned`, and counts in the queue.

**Undone.** A partition was given a stop's time for recovery, and a `room_taken` could be true at the time of the store's last report. Independent review (model-run) doctored records that then passed: a partition of one second excused a delay seven minutes later, and a report of any age was believed. The first is now [held to the next election](the-check-missed-the-election-after-a-partition.md), and the second is [the event's fault](room-is-called-taken-after-it-is-free.md).

In seed 10302091 the check was right: `room_taken` named only sites, where slow steps had kept the data. Where steps vary, it now names the nodes of the other job too. Only that seed shows this.

**Test.** `test_a_step_that_was_cut_short_passes_a_slow_steps_delay_on`.

**Cost.** One event for each step without an output.
