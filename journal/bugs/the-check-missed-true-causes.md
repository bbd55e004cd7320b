# The check missed three true causes

**Found by** the swarm.

**How it showed.** It rejected a `slow_step` in seeds 56200280 and 11302942, a `delivery_held_up` in 250302083, and a `room_taken` in 49300740.

**Cause.** It followed the queue behind a slow step only through steps that had an output. It gave a site time to recover from a stop, but not from a partition. It judged a store at the time of the event, though ground control acts on the store's last report.

**Fix.** Every step without an output is logged as `abandoned`, and counts in the queue. A partition has the same time for recovery as a stop. `room_taken` has `reported_s`, and the record must show that the store was too full then or at the event.

In seed 10302091 the check was right: `room_taken` named only sites, where slow steps had kept the data. Where steps vary, it now names the nodes of the other job too. Only that seed shows this.

**Tests.** `test_a_step_that_was_cut_short_passes_a_slow_steps_delay_on`, `test_a_site_takes_as_long_to_get_over_a_partition_as_over_a_stop` and `test_room_counts_as_taken_if_it_was_so_at_the_stores_last_report`.

**Cost.** One event for each step without an output.
