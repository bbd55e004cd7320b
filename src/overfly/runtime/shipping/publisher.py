"""The leader's side of shipping: it writes notices, on which the keepers of all hosts act."""

from collections.abc import Sequence
from functools import partial

from overfly.contacts.notices import COMING, COMMITTED, Notice
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.ports import Clock
from overfly.model.timeouts import CALL_WALL_S
from overfly.runtime.shipping.stock import Stock


class NoticePublisher:
    def __init__(self, clock: Clock, contacts: ContactPlan) -> None:
        self._clock, self._contacts, self._stock = clock, contacts, Stock(contacts)
        self._latest: dict[str, Notice] = {}

    @property
    def notice_s(self) -> float:
        return CALL_WALL_S * self._clock.speed

    def follow(self, versions: Sequence[FleetVersion], led_s: float) -> None:
        self._write(COMMITTED, versions, led_s, ())

    def prepare(self, versions: Sequence[FleetVersion], led_s: float, blocks: Sequence[int]) -> None:
        self._write(COMING, versions, led_s, blocks)

    def is_preparing(self, versions: Sequence[FleetVersion], blocks: Sequence[int]) -> bool:
        plan, now_s = self._contacts.following(Almanac(versions)), self._clock.now()
        return self._stock.is_kept and bool(plan.missing(now_s, now_s, blocks))

    def _write(
        self, name: str, versions: Sequence[FleetVersion], led_s: float, blocks: Sequence[int]
    ) -> None:
        self._latest[name] = Notice.of(self._contacts.fleet, (led_s, self._clock.now()), versions, blocks)
        self._keep_writing(name, self._latest[name])

    def _keep_writing(self, name: str, notice: Notice) -> None:
        """No host hears of a notice that this disk has not taken, so it is tried until it is written or replaced."""
        if notice is self._latest[name] and not self._stock.notice(name).write(notice):
            self._clock.at(self._clock.now() + self.notice_s, partial(self._keep_writing, name, notice))
