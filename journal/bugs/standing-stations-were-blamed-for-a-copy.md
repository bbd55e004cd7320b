# Stations that stood still were blamed for a missing copy

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by** the swarm, seeds 3458200537 and 100000048200149, and later 2010304098 and 2010400151.

**How it showed.** A product had one copy for 55 minutes. Another waited at two sites for over an hour.

**Cause.** In the first, the swarm held up the holder's loop, or both other sites', for nearly all that time. The check excused a pause, but not this.
In the second, the simulator handed a station the pieces of its passes while its loop was busy. Each added a slow sync, so no timer fired for 70 minutes. A real radio drops what it reads after the contact.

In the later two, one of three sites was down and another stood still. In 2010400151 no other station existed, so nothing could have made the copy.

**Fix.** The check leaves out the time for which the holder or most sites stood still, if both a `disturbance` and an `overrun` say so.
Sites that a fault has stopped count towards that majority, without which promise 1 lets ground control wait. A simulated node writes no piece while it is busy.

**Tests.** `test_a_lag_excuses_a_lost_copy_only_while_its_holder_or_most_sites_were_made_to_stand_still`,
`test_a_lost_copy_is_excused_only_while_one_other_site_is_down_and_the_last_stands_still` and `test_a_simulated_station_writes_no_piece_while_its_loop_is_busy`.

**Cost.** None to a fleet.

**What remains.** A site syncs once for each piece and twice for each product. If that takes all its time, as in seed 100001053200473, a piece that has lost a copy waits in line with the rest.
With a quarter of a wall second for each sync, that took over two mission hours. A station is not told which of its pieces have lost a copy in orbit, and an order of its own would not help when most have.

A site that is the only one to run gives no copy to a plain station, unless the fleet has `[ground]`. A plain station may not fetch pieces, and sends no heartbeats while no site leads.
So that copy would need either a wider right for plain stations, or a second way to send large outputs, with its own flow control. Neither was built.
`tests/known_issues/test_lone_copies.py` shows both.
