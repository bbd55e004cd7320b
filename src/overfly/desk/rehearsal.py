"""Plays an order through by dry runs, round after round, as the submitter would with real jobs. No I/O.

Ground control plans each part beside those before it (`admission/rehearsals.py`). A part that is refused for now is
tried again at a later time, when others have been delivered. Two short cuts save tries, since a refusal takes the
planner longest: a part that would be late stands for all that are as large at its place, and rests grow with the wait.

An order that must wait has *rivals* for its owner's quota and shares: that owner's other waiting orders, and the
periods that are yet to open. Each plays a round before each of its own later ones.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta

from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.rounds import Round, place_of_part
from overfly.model.jobs.job import UNDER_WAY, ErrorBody, Job, Quote
from overfly.model.jobs.places import Place
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.orders.order import Order
from overfly.orders.parts import Cut
from overfly.orders.recipes import job_over

_REST_SHARE = 0.05
"""A rest lasts at least this share of the time since the order, so days of waiting take dozens of rounds."""
_STALLED = timedelta(hours=3)
"""Parts that are still refused so long after the last arrival wait for something that no plan foretells."""
_LONGEST_LOAD = timedelta(hours=12)
"""A load that passes is waited for this long at most, before any part has fitted."""

Rival = tuple[Order, list[Cut]]


@dataclass(eq=False)
class _Player:
    """An order as it would be, and the time of its next round."""

    order: Order
    cuts: Sequence[Cut]
    next: datetime
    planned: dict[int, tuple[Job, Quote]] = field(default_factory=dict)
    offers_s: dict[int, float | None] = field(default_factory=dict)
    will_pass: bool = True
    """Whether a refusal in its last round has said when to come back, or it has had no round."""

    def deliver_until(self, now: datetime) -> None:
        parts = (
            replace(it, status="delivered")
            if it.status in UNDER_WAY and it.expected and it.expected <= now
            else it
            for it in self.order.parts
        )
        self.order = replace(self.order, parts=tuple(parts))


class Rehearsal:
    """Yields each dry run, whose answer the caller gives to `hear` before it takes the next."""

    def __init__(
        self, order: Order, cuts: Sequence[Cut], epoch: datetime, each_tile: Container[str] = ()
    ) -> None:
        self._epoch, self._each_tile, self._begun = epoch, each_tile, order.created
        self._own = _Player(order, cuts, order.created)
        self._players = [self._own]
        self.planned = self._own.planned
        self.offers_s = self._own.offers_s
        """The deadline that would have fitted each part that has not, by its first refusal."""
        self._answer: Quote | ErrorBody | None = None

    @property
    def order(self) -> Order:
        """The order as it would be. A part has an `expected` once it has fitted, and otherwise a `reason` if tried."""
        return self._own.order

    @property
    def must_wait(self) -> bool:
        return any(map(self.order.wants, self.order.parts))

    def hear(self, answer: Quote | ErrorBody) -> None:
        self._answer = answer

    def add_rival(self, order: Order, cuts: Sequence[Cut]) -> None:
        """Play another order of the same owner beside the later rounds. It may be a period that is yet to open."""
        self._players.insert(-1, _Player(order, cuts, self._own.next))

    def __iter__(self) -> Iterator[tuple[Job, Rehearsed]]:
        yield from self.first_round()
        yield from self.later_rounds()

    def first_round(self) -> Iterator[tuple[Job, Rehearsed]]:
        """A new order is tried at once, while those that wait are resting. So no rival matters yet."""
        return self._play(self._own)

    def later_rounds(self) -> Iterator[tuple[Job, Rehearsed]]:
        """Which order first finds room that was freed is a matter of seconds. So every rival is let go first."""
        while self._may_go_on(self._own):
            for rival in self._players[:-1]:
                rival.next = self._own.next
                if rival.order.created <= rival.next and self._may_go_on(rival):
                    yield from self._play(rival)
            yield from self._play(self._own)

    def _may_go_on(self, player: _Player) -> bool:
        """Return whether a part may yet fit, since others make room or the fleet's load is known to pass."""
        order, now = player.order, player.next
        parts = (part for other in self._players for part in other.order.parts)
        is_moving = any(part.expected and now < part.expected + _STALLED for part in parts)
        will_pass = player.will_pass and now < max(order.created, self._begun) + _LONGEST_LOAD
        return (is_moving or will_pass) and now < order.waits_until and any(map(order.wants, order.parts))

    def _play(self, player: _Player) -> Iterator[tuple[Job, Rehearsed]]:
        """Play one order's next round."""
        player.deliver_until(now := player.next)
        late, tries = defaultdict[Place, float](lambda: math.inf), Round(player.cuts)
        for number, cut in enumerate(player.cuts):
            order, part = player.order, player.order.parts[number]
            if not order.wants(part) or not tries.is_worth_trying(cut):
                continue
            if cut.share >= late[place_of_part(cut)]:
                continue
            job = job_over(cut.tiles, order.recipe, progress.terms_of(order, part, now), self._each_tile)
            fitted = sum(len(it.planned) for it in self._players)
            yield job, Rehearsed(self.order.key, fitted, (now - self._begun).total_seconds())
            if isinstance(answer := self._answer, Quote):
                player.planned[number] = job, answer
                player.offers_s.pop(number, None)
                expected = self._epoch + timedelta(seconds=round(answer.expected_s))
                parts = list(order.parts)
                parts[number] = replace(part, status="accepted", reason=None, expected=expected)
                player.order = replace(order, parts=tuple(parts))
            elif answer:
                tries.note(number, answer)
                player.offers_s.setdefault(number, answer.earliest_deadline_s)
                if answer.may_pass and answer.earliest_deadline_s:
                    late[place_of_part(cut)] = cut.share
        player.order = tries.with_refusals(player.order, now)
        player.will_pass = any(it.retry_after_s for it in tries.refusals.values())
        player.next += max(tries.rest, _REST_SHARE * (now - self._begun))
