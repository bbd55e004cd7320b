# Two seeds kept more copies than the policy allows

Both cost room, and endangered nothing. Both pass at `e5623a60`, where the same seed plays other events.

**A cloudy look was copied again and again (seed 60761029).** A look needs a second holder in orbit, so a satellite sends a spare if its other holder is a station.
Ground control's word of other holders named the one that had reported last, which was mostly a station with processors. The satellite then sent a spare every 20 minutes or so, and ground control had each deleted.
The first piece of that job's first capture was stored 30 times, over all attempts. Word of a look now names a satellite if there is one, and it is stored 13 times.

**Orders to delete were declined for three hours (seed 41731009).** This one is open. In an overloaded, sparse fleet the keepers' reports were up to an hour old when the order was given,
and by its arrival the holder had come to doubt one of them. It rightly declined, again and again, and five satellites kept the piece.
A holder could ask the keepers itself before it declines. That was not tried.
