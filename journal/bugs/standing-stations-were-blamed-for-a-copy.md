# Stations that stood still were blamed for a missing copy

**Found by** the swarm, seeds 3458200537 and 100000048200149.

**How it showed.** A product had one copy for 55 minutes. Another waited at two sites for over an hour.

**Cause.** In the first, the swarm held up the holder's loop, or both other sites', for nearly all that time. The check excused a pause, but not this.
In the second, the simulator handed a station the pieces of its passes while its loop was busy. Each added a slow sync, so no timer fired for 70 minutes. A real radio drops what it reads after the contact.

**Fix.** The check leaves out the time for which the holder or most sites stood still, if both a `disturbance` and an `overrun` say so. A simulated node writes no piece while it is busy.

**Tests.** `test_a_lag_excuses_a_lost_copy_only_while_its_holder_or_most_sites_were_made_to_stand_still` and `test_a_simulated_station_writes_no_piece_while_its_loop_is_busy`.

**Cost.** None to a fleet.

**What remains.** A site syncs once for each piece and twice for each product. If that takes all its time, as in seed 100001053200473, a piece that has lost a copy waits in line with the rest.
