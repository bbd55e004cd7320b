"""Sees to it that every piece at a station is at a second station too, whoever leads and whichever sites are slow.

A station forwards a piece to the sites of its job as it comes, and hears nothing of what becomes of it. The message may
be lost, or those sites may be too slow to store it. So a station believes in the other copy only for `BELIEVE_S` after
the last word of it. The piece is then *lone*. It is offered to the sites in their order, and then to the plain
stations, until one says that it keeps it. Most pieces have gone with their job before that.

Only the station whose turn it is may fetch. So a slow network is not flooded with copies.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.ground.network import messages as msg
from overfly.ground.network.membership import Membership
from overfly.ground.network.stations import sites_for_pieces
from overfly.ground.turns import InTurns
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import Unbacked
from overfly.model.ports import Host
from overfly.model.timeouts import ROUND_WALL_S

BELIEVE_S = 600
OFFER_AGAIN_S = 60
"""The time between two offers. On a fast clock it is `ROUND_WALL_S`, since the stations are no faster then."""
TURN_OFFERS = 3
"""One station gets so many offers before it is the next one's turn, since any of them may be lost."""
SLOW_TURN_OFFERS = 7
"""The same for a station that has fetched once and said no more, since the bytes may still be on a slow network."""


@dataclass(slots=True)
class _Search:
    """The search for another holder of one output's lone pieces."""

    since_s: float
    lone_count: int = 0
    station: str = ""
    fetches: int = 0
    """The station whose turn it is, and how often it has fetched."""
    asked_s: dict[str, float] = field(default_factory=dict)
    """When each station's last turn began."""

    def take_turn(self, stations: Sequence[str], now_s: float, gap_s: float) -> None:
        """If the turn is over, give the next to the first of `stations` that has waited longest."""
        turn_s = gap_s * (SLOW_TURN_OFFERS if self.fetches == 1 else TURN_OFFERS)
        if self.station not in stations or now_s >= self.asked_s[self.station] + turn_s:
            self.station, self.fetches = min(stations, key=lambda name: self.asked_s.get(name, -math.inf)), 0
            self.asked_s[self.station] = now_s


class LoneKeeper:
    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        store: Store,
        membership: Membership,
        tell: Callable[[str, msg.Message], None],
    ) -> None:
        self._host, self._fleet, self._store, self._membership = host, fleet, store, membership
        self._tell = tell
        self._searches: dict[Output, _Search] = {}
        self._to_review = InTurns[str](host, self._review_job)
        self._reviewed_s = host.now()

    @property
    def _gap_s(self) -> float:
        return max(OFFER_AGAIN_S, ROUND_WALL_S * self._host.speed)

    def tick(self) -> None:
        if self._host.now() >= self._reviewed_s + self._gap_s:
            self._reviewed_s = self._host.now()
            self._searches = {o: search for o, search in self._searches.items() if self._store.pieces(o)}
            self._to_review.add(self._store.jobs)

    def lets_fetch(self, output: Output, station: str) -> bool:
        """Count a fetch of lone pieces, and return whether it is the turn of that station."""
        if (search := self._searches.get(output)) is None or search.station != station:
            return False
        search.fetches += 1
        return True

    def confirmed(self, word: msg.Keeping) -> None:
        """Take in which pieces another station keeps. It counts only if it was asked, so no stranger ends a search."""
        if (search := self._searches.get(word.output)) is None or word.station not in search.asked_s:
            return
        here = self._store.pieces(word.output)
        for held in filter(None, map(here.get, word.pieces)):
            held.seen(word.station, min(word.at_s, self._host.now()))
        self._lone_pieces(word.output)

    def unbacked(self) -> Unbacked | None:
        """Return the count of the pieces for which the first turn has found no other holder, if there are any."""
        now_s = self._host.now()
        searches = [s for s in self._searches.values() if s.since_s + TURN_OFFERS * self._gap_s <= now_s]
        if not searches:
            return None
        since_s = min(search.since_s for search in searches)
        return Unbacked(sum(search.lone_count for search in searches), now_s - since_s)

    def _lone_pieces(self, output: Output) -> list[Held]:
        """Return the lone pieces of `output`, and begin or end the search for another holder accordingly."""
        now_s = self._host.now()
        if lone := [h for h in self._store.pieces(output).values() if h.other_holder_s < now_s - BELIEVE_S]:
            self._searches.setdefault(output, _Search(now_s)).lone_count = len(lone)
        else:
            self._searches.pop(output, None)
        return lone

    def _review_job(self, job: str) -> None:
        for output in self._store.jobs.get(job, ()):
            if (lone := self._lone_pieces(output)) and (stations := self._in_order(job)):
                (search := self._searches[output]).take_turn(stations, self._host.now(), self._gap_s)
                pieces = tuple(sorted(held.piece.index for held in lone))
                self._tell(search.station, msg.OfferLone(self._host.name, output, pieces))

    def _in_order(self, job: str) -> list[str]:
        """Return the stations that may take a copy. Only a leader hears the plain ones, so each is worth a try."""
        plain = (station.name for station in self._fleet.stations if not station.control)
        left_out = {self._host.name, *self._fleet.off_duty(self._host.now())}
        return [name for name in (*sites_for_pieces(self._membership, job), *plain) if name not in left_out]
