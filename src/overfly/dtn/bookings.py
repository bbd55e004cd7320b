"""One node's side of the passes that ground control has booked on demand.

A booked pass is in no node's contact plan, so each end points for it only if word has reached it before the pass
begins. A station has that word from the leader. A satellite reads it from the route of the data that it is to send, in
a command or in a piece that it relays.

A node decides `Fleet.pointing_s` before the pass, and until then the booking can be withdrawn. Word of a withdrawal
may be lost, and the time given to another job. So a node also checks that it has an antenna or its radio free, and
prefers the later of two bookings.
"""

from collections.abc import Callable
from functools import partial

from overfly.model.events.fleet import Pointed
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import BookedPass, Hop
from overfly.model.ports import Host


class Bookings:
    """Points this node's radio, or one of its antennas, for each booked pass that it hears of in time."""

    def __init__(self, host: Host, fleet: Fleet, antennas: int) -> None:
        """`antennas` is how many booked passes the node can have at once."""
        self._host, self._fleet, self._antennas = host, fleet, antennas
        self._expected: dict[BookedPass, list[Callable[[], bool]]] = {}
        self._heard_s: dict[BookedPass, float] = {}
        self._pointed: list[BookedPass] = []
        self.pay: Callable[[BookedPass], bool] = lambda _: True
        """Takes the energy for a pass from the node's battery, and returns whether there was enough."""

    def expect(self, booked: BookedPass, is_wanted: Callable[[], bool]) -> None:
        """Point for a pass when the time comes, if it `is_wanted` then. Hearing of a pass twice does no harm."""
        self._expected.setdefault(booked, []).append(is_wanted)
        self._heard_s.setdefault(booked, self._host.now())
        if (decide_s := booked.start_s - self._fleet.pointing_s) > self._host.now():
            self._host.at(decide_s, partial(self._decide, booked))
        else:
            self._decide(booked)

    def has_pointed(self, hop: Hop) -> bool:
        """Return whether this node has pointed for the booked pass of `hop`. Passes that are over may be forgotten."""
        return any((booked.station, booked.start_s) == (hop.to, hop.opens_s) for booked in self._pointed)

    def _is_wanted(self, booked: BookedPass) -> bool:
        return any(is_wanted() for is_wanted in self._expected.get(booked, ()))

    def _decide(self, booked: BookedPass) -> None:
        now_s = self._host.now()
        self._pointed = [p for p in self._pointed if p.end_s + self._fleet.ground_link.repoint_s > now_s]
        if now_s < booked.start_s and self._is_wanted(booked) and self._has_room(booked) and self.pay(booked):
            self._point(booked, now_s)
        self._expected.pop(booked, None)
        self._heard_s.pop(booked, None)

    def _has_room(self, booked: BookedPass) -> bool:
        """Return whether an antenna is free for the pass, after those that are pointed for or were booked later."""
        later = [p for p in self._expected if p.added_s > booked.added_s and self._clash(booked, p)]
        rivals = [p for p in self._pointed if self._clash(booked, p)] + list(filter(self._is_wanted, later))
        # The most passes that overlap at once do so when one of them starts.
        starts_s = (max(booked.start_s, rival.start_s) for rival in rivals)
        repoint_s = self._fleet.ground_link.repoint_s
        at_once = (sum(p.start_s <= time_s < p.end_s + repoint_s for p in rivals) for time_s in starts_s)
        return max(at_once, default=0) < self._antennas and all(
            p.satellite != booked.satellite for p in rivals
        )

    def _clash(self, one: BookedPass, other: BookedPass) -> bool:
        repoint_s = self._fleet.ground_link.repoint_s
        return one.start_s < other.end_s + repoint_s and other.start_s < one.end_s + repoint_s

    def _point(self, booked: BookedPass, now_s: float) -> None:
        link, is_station = self._fleet.ground_link, self._host.name == booked.station
        peer, mbps = (booked.satellite, link.up_mbps) if is_station else (booked.station, link.down_mbps)
        self._pointed.append(booked)
        self._host.log(
            Pointed(peer, self._heard_s[booked], booked.start_s, booked.end_s, booked.added_s, now_s)
        )
        self._host.point(Contact(peer, booked.start_s, booked.end_s, mbps, is_booked=True))
