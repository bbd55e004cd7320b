"""Plays an order through by dry runs, round after round, as the submitter would with real jobs. No I/O.

Ground control plans each part beside those before it (`admission/rehearsals.py`). A part that is refused for now is
tried again at a later time, when others have been delivered. Two short cuts save tries, since a refusal takes the
planner longest: a part that would be late stands for all that are as large at its place, and rests grow with the wait.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from datetime import datetime, timedelta

from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.rounds import Round, place_of_part
from overfly.model.jobs.job import ErrorBody, Job, Quote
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


class Rehearsal:
    """Yields each dry run, whose answer the caller gives to `hear` before it takes the next."""

    def __init__(
        self, order: Order, cuts: Sequence[Cut], epoch: datetime, each_tile: Container[str] = ()
    ) -> None:
        self._each_tile = each_tile
        self.order, self._cuts, self._epoch = order, cuts, epoch
        """The order as it would be. A part has an `expected` once it has fitted, and otherwise a `reason` if tried."""
        self.planned: dict[int, tuple[Job, Quote]] = {}
        self.offers_s: dict[int, float | None] = {}
        """The deadline that would have fitted each part that has not, by its first refusal."""
        self._answer: Quote | ErrorBody | None = None

    def hear(self, answer: Quote | ErrorBody) -> None:
        self._answer = answer

    def __iter__(self) -> Iterator[tuple[Job, Rehearsed]]:
        now = created = self.order.created
        while True:
            self._deliver_until(now)
            yield from self._play(tries := Round(self._cuts), now)
            self.order = tries.with_refusals(self.order, now)
            now += max(tries.rest, _REST_SHARE * (now - created))
            if not self._may_go_on(now, tries):
                return

    def _may_go_on(self, now: datetime, last: Round) -> bool:
        """Return whether a part may yet fit, since others make room or the fleet's load is known to pass."""
        order = self.order
        is_moving = any(part.expected and now < part.expected + _STALLED for part in order.parts)
        will_pass = now < order.created + _LONGEST_LOAD and any(
            it.retry_after_s for it in last.refusals.values()
        )
        return (is_moving or will_pass) and now < order.waits_until and any(map(order.wants, order.parts))

    def _play(self, tries: Round, now: datetime) -> Iterator[tuple[Job, Rehearsed]]:
        late = defaultdict[Place, float](lambda: math.inf)
        ahead_s = (now - self.order.created).total_seconds()
        for number, cut in enumerate(self._cuts):
            order, part = self.order, self.order.parts[number]
            if not order.wants(part) or not tries.is_worth_trying(cut):
                continue
            if cut.share >= late[place_of_part(cut)]:
                continue
            job = job_over(cut.tiles, order.recipe, progress.terms_of(order, part, now), self._each_tile)
            yield job, Rehearsed(order.key, len(self.planned), ahead_s)
            if isinstance(answer := self._answer, Quote):
                self.planned[number] = job, answer
                self.offers_s.pop(number, None)
                expected = self._epoch + timedelta(seconds=round(answer.expected_s))
                parts = list(order.parts)
                parts[number] = replace(part, status="accepted", reason=None, expected=expected)
                self.order = replace(order, parts=tuple(parts))
            elif answer:
                tries.note(number, answer)
                self.offers_s.setdefault(number, answer.earliest_deadline_s)
                if answer.may_pass and answer.earliest_deadline_s:
                    late[place_of_part(cut)] = cut.share

    def _deliver_until(self, now: datetime) -> None:
        parts = (
            replace(it, status="delivered") if it.expected and it.expected <= now else it
            for it in self.order.parts
        )
        self.order = replace(self.order, parts=tuple(parts))
