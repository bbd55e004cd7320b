# A spare went to a station that had yet to join

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** The swarm, seed 101081307612.

**How it showed.** The check found a piece on a station a quarter of an hour before that station joined the fleet.

**Cause.** A computing station that hears no control site offers its spares to any station of the roster. That includes those which have yet to join, are leaving or have retired.

**Fix.** It leaves out the stations that are off duty, as plans do.

**Tests.** `test_a_station_that_hears_no_site_leaves_no_spare_with_one_that_has_yet_to_join`.

**Cost.** If the only station that is up is off duty, the spare waits until it has joined or another is back.
