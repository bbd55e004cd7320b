"""Asks the other holders of this satellite's pieces whether they still have them, when ground control does not say.

Without such word each holder would send a spare whenever its belief ran out (see `copies.py`). The copies would
double every time, until a piece that is truly alone found no room. So a holder that has had no word for
`ASK_AFTER_S` asks, through relays, and only one that gets no answer sends a spare. The word of a node renews belief
only if this one counted on it already, so no stranger can keep a piece from its spare.

An answer also names further holders, which are then asked too. A satellite that so learns of `max_copies` keepers,
three at least, whose names all come before its own, has a *surplus* spare. It gives that up if another spare needs the
room. As with the orders of `ground/jobs/copies.py`, and whatever crosses with those, the first two of all holders never
delete theirs. That holds even if one of the keepers lies.

An order to delete may be an hour old, and by then this satellite may doubt one of its keepers. It then asks that one,
and keeps the order until the answer comes.

A question and its answer each cross many relays. So a satellite whose host lags asks only a few holders at a time, and
its other pieces get their spares as if no answer had come.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from overfly.dtn.custody import Custody
from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import BELIEVE_S, Holding, Release
from overfly.model.messaging.vetting import Implausible, check_past, require
from overfly.model.ports import SatelliteHost

ASK_AFTER_S = 3000
"""While a site leads, its word of the other holder mostly comes sooner than this."""
ASK_UNHEARD_S = 1200
"""A satellite that hears nothing at all from ground control asks sooner."""
ASK_AGAIN_S = 450
LAGGING_QUESTIONS = 2
"""A satellite whose host lags asks so many holders in `ASK_AGAIN_S`."""
_FEWEST_KEEPERS = 3


class Word(codec.Message, frozen=True, tag=0):
    """A question from one holder to another, or the answer.

    It names pieces by their `index`, and not as plans do. Otherwise stray fragments would multiply.
    """

    at_s: float
    kept: tuple[Holding, ...]
    """The pieces in question that the sender kept at that time."""
    asked: tuple[Holding, ...] = ()
    others: tuple[str, ...] = ()
    """In an answer, further satellites that the sender has lately heard to keep some of them."""


_decode = codec.decoder(Word)


@dataclass(slots=True)
class _Known:
    """What is known of the other holders of one piece."""

    kept_s: dict[str, float] = field(default_factory=dict)
    """When each last kept it, by its own word."""
    to_ask: set[str] = field(default_factory=set)
    asked_s: float = -math.inf


class OtherHolders:
    """The part of a satellite that exchanges word of copies with other satellites."""

    def __init__(
        self,
        host: SatelliteHost,
        fleet: Fleet,
        store: Store,
        custody: Custody,
        send: Callable[[str, bytes], object],
    ) -> None:
        self._host, self._fleet, self._store, self._custody, self._send = host, fleet, store, custody, send
        self._enough = max(_FEWEST_KEEPERS, fleet.policy.repair.max_copies)
        self._known: dict[Held, _Known] = {}
        self._asked_s = -math.inf
        self._doubted: dict[str, tuple[Release, list[Held]]] = {}
        """Each job's latest order to delete, if that waits for a keeper's answer, and the pieces concerned."""

    @property
    def lacks_all_word(self) -> bool:
        """Whether there has long been no word of some piece's other holder, and none from ground control."""
        since_s = self._host.now() - ASK_UNHEARD_S
        return self._custody.copies.told_s < since_s and any(
            held.other_holder_s < since_s and not held.is_in_trail for held in self._store.everything()
        )

    def ask(self, *, is_lagging: bool = False) -> None:
        """Ask about each piece of which there has been no word for long, or of which further holders were named."""
        now_s = self._host.now()
        self._known = {held: known for held, known in self._known.items() if self._store.holds(held)}
        self._doubted = {job: d for job, d in self._doubted.items() if any(map(self._store.holds, d[1]))}
        if is_lagging and self._asked_s >= now_s - ASK_AGAIN_S:
            return
        questions: dict[str, list[Held]] = defaultdict(list)
        stale_s = self._custody.copies.stale_s(ASK_AFTER_S, ASK_UNHEARD_S)
        for held in self._store.everything():
            is_stale = held.other_holder_s < stale_s and not held.is_in_trail
            if not is_stale and held not in self._known:
                continue
            known = self._known.setdefault(held, _Known())
            if known.asked_s < now_s - ASK_AGAIN_S and (is_stale or known.to_ask):
                peers = known.to_ask.union(self._custody.copies.counts_on(held) if is_stale else ())
                for peer in filter(self._is_other_satellite, sorted(peers)):
                    questions[peer].append(held)
                if not is_lagging:
                    known.to_ask, known.asked_s = set(), now_s
        for peer in self._foremost(questions) if is_lagging else questions:
            self._asked_s = now_s
            for held in questions[peer]:
                self._known[held].to_ask.discard(peer)
                self._known[held].asked_s = now_s
            self._ask(peer, questions[peer])

    def _foremost(self, questions: dict[str, list[Held]]) -> list[str]:
        """Return the holders of the pieces that have waited longest for a question, and among those of the most."""

        def rank(peer: str) -> tuple[float, int]:
            return min(self._known[held].asked_s for held in questions[peer]), -len(questions[peer])

        return sorted(questions, key=rank)[:LAGGING_QUESTIONS]

    def kept_elsewhere(self, release: Release, pieces: list[Held]) -> list[Held]:
        """Return those of `pieces` for which no keeper of `release` is in doubt, and ask about the rest."""
        job, doubts = release.holdings[0].output.job, self._custody.copies.doubts
        is_asked = self._doubted.pop(job, (None,))[0] is release
        unsure = set[Held]()
        for keeper in (keeper for keeper, since_s in release.keepers.items() if doubts(keeper, since_s)):
            kept = release.kept_by(keeper)
            relying = [held for held in pieces if (held.piece.output, held.piece.number) in kept]
            unsure.update(unheard := [held for held in relying if keeper not in self._keepers(held)])
            if unheard and not is_asked and self._is_other_satellite(keeper):
                self._ask(keeper, unheard)
        if unsure:
            self._doubted[job] = release, pieces
        return [held for held in pieces if held not in unsure]

    def orders_answered_by(self, keeper: str) -> list[Release]:
        """Return the waiting orders to delete, of whose pieces `keeper` has said that it has some."""
        return [
            release
            for release, pieces in self._doubted.values()
            if keeper in release.keepers and any(keeper in self._keepers(held) for held in pieces)
        ]

    def is_word(self, sender: str, sealed: bytes) -> bool:
        """Return whether a control bundle is from another satellite, and not from ground control.

        If this satellite has not heard that the sender has joined the fleet, only the content can tell.
        """
        if sender in self._fleet.index:
            return self._is_other_satellite(sender)
        try:
            self._open(sender, sealed)
        except (codec.UnknownKind, Implausible, *UNDECODABLE):
            return False
        return True

    def hear(self, sender: str, sealed: bytes) -> None:
        """Take in another satellite's question or answer.

        No route leads to a sender that is not known here yet. It gets no answer, and so makes a spare.
        """
        if sender not in self._fleet.index:
            return
        now_s = self._host.now()
        try:
            word = self._open(sender, sealed)
            check_past(now_s, word.at_s)
        except codec.UnknownKind:
            return
        except (Implausible, *UNDECODABLE) as error:
            self._host.reject("control_bundle", "a relay", str(error))
            return
        if self._custody.copies.doubts(sender, word.at_s):
            return
        for held in self._among(word.kept):
            self._note(held, sender, min(word.at_s, now_s), word.others)
        if kept := [held for held in self._among(word.asked) if held.resting]:
            others = {other for held in kept for other in self._keepers(held) if other != sender}
            self._tell(sender, Word(now_s, _holdings(kept), others=tuple(sorted(others)[: self._enough])))

    def is_surplus(self, held: Held) -> bool:
        """A piece that is whole here gives up no fragment, since its keepers may have only strays."""
        if held.piece.fragments > 1 and not self._store.is_stray(held):
            return False
        return sum(keeper < self._host.name for keeper in self._keepers(held)) >= self._enough

    def _is_other_satellite(self, name: str) -> bool:
        return name != self._host.name and name in self._fleet.index and not self._fleet.is_station(name)

    def _open(self, sender: str, sealed: bytes) -> Word:
        require((body := self._host.seals.open(sender, sealed)) is not None, "the signature is invalid")
        return _decode(body or b"")

    def _note(self, held: Held, sender: str, at_s: float, others: tuple[str, ...]) -> None:
        known = self._known.setdefault(held, _Known())
        known.kept_s[sender] = max(at_s, known.kept_s.get(sender, at_s))
        if sender in self._custody.copies.counts_on(held):
            held.seen(sender, at_s)
        earlier = {other for other in others[: self._enough] if other < self._host.name}
        if held.resting and len(earlier) + (sender < self._host.name) >= self._enough:
            known.to_ask |= {
                other for other in earlier if known.kept_s.get(other, -math.inf) < at_s - ASK_AFTER_S
            }

    def _keepers(self, held: Held) -> list[str]:
        """Return the satellites that have lately said that they keep a piece, and are in no doubt since."""
        kept_s = self._known[held].kept_s if held in self._known else {}
        since_s = self._host.now() - BELIEVE_S
        return [
            name
            for name, at_s in kept_s.items()
            if at_s >= since_s and not self._custody.copies.doubts(name, at_s)
        ]

    def _among(self, holdings: Iterable[Holding]) -> list[Held]:
        found = (self._store.pieces(holding.output).get(i) for holding in holdings for i in holding.pieces)
        return [held for held in dict.fromkeys(found) if held is not None]

    def _ask(self, peer: str, pieces: list[Held]) -> None:
        self._tell(peer, Word(self._host.now(), _holdings(h for h in pieces if h.resting), _holdings(pieces)))

    def _tell(self, peer: str, word: Word) -> None:
        self._send(peer, self._host.seals.seal(codec.encode(word)))


def _holdings(pieces: Iterable[Held]) -> tuple[Holding, ...]:
    indices: dict[Output, list[int]] = defaultdict(list)
    for held in pieces:
        indices[held.piece.output].append(held.piece.index)
    return tuple(Holding(output, tuple(numbers)) for output, numbers in indices.items())
