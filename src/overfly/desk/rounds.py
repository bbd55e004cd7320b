"""One round of tries at an order's waiting parts. The submitter and the dry run both follow these rules. No I/O."""

import math
from collections.abc import Sequence
from datetime import datetime, timedelta

from overfly.desk import progress
from overfly.model.jobs.job import ErrorBody
from overfly.model.jobs.places import Place, place_of
from overfly.orders.order import Order
from overfly.orders.parts import Cut

RETRY = timedelta(minutes=5)
"""How long an order rests after a refusal, unless that says when to come back."""


def place_of_part(cut: Cut) -> Place:
    return place_of(cut.tiles[0].lat, cut.tiles[0].lon)


class Round:
    """Each part is tried once, unless another has met a limit, or a load at its place, that it would meet too."""

    def __init__(self, cuts: Sequence[Cut]) -> None:
        self._cuts, self._crowded, self._too_large = cuts, dict[Place, ErrorBody](), math.inf
        self.refusals: dict[int, ErrorBody] = {}
        self.is_held_up = False

    def is_worth_trying(self, cut: Cut) -> bool:
        return not (self.is_held_up or cut.share >= self._too_large or place_of_part(cut) in self._crowded)

    def note(self, number: int, refusal: ErrorBody) -> None:
        self.refusals[number], cut = refusal, self._cuts[number]
        if refusal.limit == "capture_gb":
            self._too_large = min(self._too_large, cut.share)
        elif progress.holds_up_all(refusal):
            self.is_held_up = True
        elif progress.holds_up_its_place(refusal):
            self._crowded[place_of_part(cut)] = refusal

    def with_refusals(self, order: Order, now: datetime) -> Order:
        """Take in the refusals. That comes last, since what follows from one depends on the parts under way."""
        for place, refusal in self._crowded.items():
            there = [number for number, cut in enumerate(self._cuts) if place_of_part(cut) == place]
            order = progress.held_up(order, progress.reason_in(refusal, order), now, there)
        for number, refusal in self.refusals.items():
            order = progress.with_refusal(order, number, refusal, now)
        return order

    @property
    def rest(self) -> timedelta:
        """How long the order rests before its next round."""
        wait_s = max((refusal.retry_after_s or 0 for refusal in self.refusals.values()), default=0)
        return timedelta(seconds=wait_s) or RETRY
