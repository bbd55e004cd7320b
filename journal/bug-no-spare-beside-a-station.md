# No spare was made if one of the two holders was a station

**How it showed (L8).** With `[ground]` and no leader, a capture on a satellite and a station lost one of them, and was alone for five hours.

**The cause.** A satellite believed in a station's copy for ever, and a station sent spares only when a leader asked.

**The fix.** A satellite believes in a station's copy for 75 minutes after the last word of it, as in any other. A station sends a spare once
it has word that the other holder may be lost, or has itself missed that holder's heartbeats. After ten minutes without a leader it keeps
the 75 minutes too.

**The test** is `test_while_no_site_leads_though_one_of_the_holders_is_a_station`.

**The cost** is idle time on links and lines during a long outage of ground control, and after a site's restart.

**Found later.** A station sent spares only to control sites that it heard. While a fleet of three sites has no majority, it usually hears none,
so the piece stayed alone. It now offers the spare to the other stations, one more every 15 minutes until one has taken it. The test is
`test_by_a_station_that_hears_no_other_control_site`.

**Still open.** Without a leader, spares are made and none is deleted. In a busy fleet with stores of 4 GB they filled every satellite's spare
storage, many with three to seven holders, and a piece that was truly alone waited 8,778 s. A satellite cannot tell which spares are surplus, and the
rest of its store may be booked for other jobs. `test_a_lone_piece_gets_a_spare_though_surplus_spares_have_come_first` is expected to fail.

**An attempt that failed.** A holder offered each piece to its last known other holder again before its belief ran out, after 50 or after 33 minutes, so that
the two would renew each other's word and take no new room. In that fleet, 13 of 14 satellites still had under 100 MB of their 400 MB left, against 14 without
it. It can help only where the two holders meet. Keeping room for pieces that are known to be alone would not mend the test's case, in which no word of a loss
comes. The lone piece then looks just like any other, so it would be left less room than now. Deleting a spare unasked is not safe either, since an order
from ground control may be on its way that counts on it.

What is left to try is for holders to tell each other of their copies over several hops, so that only a piece that is truly alone wants a spare.
That takes a new message between satellites.
