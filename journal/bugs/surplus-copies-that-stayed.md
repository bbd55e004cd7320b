# Two seeds kept more copies than the policy allows

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

Both cost room, and endangered nothing. Both pass at `e5623a60`, where the same seed plays other events.

**A cloudy look was copied again and again (seed 60761029).** A look needs a second holder in orbit, so a satellite sends a spare if its other holder is a station.
Ground control's word of other holders named the one that had reported last, which was mostly a station with processors. The satellite then sent a spare every 20 minutes or so, and ground control had each deleted.
The first piece of that job's first capture was stored 30 times, over all attempts. Word of a look now names a satellite if there is one, and it is stored 13 times.
The test is `test_word_of_a_cloudy_look_names_a_satellite_though_a_station_reported_it_last`.

**Orders to delete were declined for three hours (seed 41731009).** In an overloaded, sparse fleet the keepers' reports were up to an hour old when the order was given,
and by its arrival the holder had come to doubt one of them. It rightly declined, again and again, and five satellites kept the piece.
The holder now asks each keeper that it doubts, keeps the order, and carries it out when they say that they have the piece. Their word counts as their report would.
With only that change on release 0.2.0, the piece is stored at the same times up to the fourth hour, and the seed passes.
An order names its keepers for all its pieces together, so a piece still stays if a doubted keeper is one of another piece only.
