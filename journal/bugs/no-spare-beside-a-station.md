# No spare was made if one of the two holders was a station

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L8).** With `[ground]` and no leader, a capture on a satellite and a station lost one of them, and was alone for five hours.

**Found by.** The review at `3e71279`.

**The cause.** A satellite believed in a station's copy for ever, and a station sent spares only when a leader asked.

**The fix.** A satellite believes in a station's copy for 75 minutes after the last word of it, as in any other. A station sends a spare once
it has word that the other holder may be lost, or has itself missed that holder's heartbeats. After ten minutes without a leader it keeps
the 75 minutes too.

**The test** is `test_while_no_site_leads_though_one_of_the_holders_is_a_station`.

**The cost** is idle time on links and lines during a long outage of ground control, and after a site's restart.

**Found later.** A station sent spares only to control sites that it heard. While a fleet of three sites has no majority, it usually hears none,
so the piece stayed alone. It now offers the spare to the other stations, one more every 15 minutes until one has taken it. The test is
`test_by_a_station_that_hears_no_other_control_site`.

Without a leader, [these spares then multiplied](spares-crowded-out-spares.md).
