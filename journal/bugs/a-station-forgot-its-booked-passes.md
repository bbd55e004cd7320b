# A station forgot its booked passes when it restarted

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** a review of the code (model-run), as K63.

**How it showed.** A station that restarted while it heard no leader did not point for a booked pass.

**Cause.** It kept its bookings only in memory.

**Fix.** They are on its disk, beside its denials.

**Tests.** `test_a_station_that_restarts_while_no_leader_reaches_it_points_for_its_booked_pass`.

**Cost.** A station syncs at most once more in two wall seconds. A booking that is newer than the last sync is lost in a crash, until a leader sends it again.
