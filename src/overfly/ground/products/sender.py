"""Sends products to the sites that ask for them, where lines are limited.

A product, or a part of one, keeps its place in the line's queue, and the time that it has had, for as long as its site
goes on asking. Each request is answered `QUEUED` meanwhile, so that site goes on waiting.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from overfly.ground.network.calls import QUEUED, Calls
from overfly.ground.network.line import Backhaul
from overfly.ground.network.line_queue import Crossing
from overfly.ground.network.messages import Fetch, Purpose
from overfly.ground.products.store import ProductStore
from overfly.model.ports import Clock
from overfly.model.timeouts import SILENT_WALL_S


class _Wanted(NamedTuple):
    site: str
    key: str
    part: int
    purpose: Purpose


_Requests = dict[str, tuple[Fetch, float]]
"""The requests for the same bytes, by call id, each with when it last came."""


class ProductSender:
    def __init__(
        self,
        clock: Clock,
        line: Backhaul,
        calls: Calls,
        products: ProductStore,
        send: Callable[[Fetch, float], None],
        sites_behind: Callable[[], list[str]],
    ) -> None:
        """`send` answers a request with its bytes at once, and says when they were queued.

        `sites_behind` names the sites whose repair is behind.
        """
        self._clock, self._line, self._calls, self._products, self._send = clock, line, calls, products, send
        self._sites_behind = sites_behind
        self._queued: dict[_Wanted, _Requests] = {}
        self._crossings: dict[_Wanted, Crossing] = {}

    def serve(self, request: Fetch) -> None:
        wanted = _Wanted(request.caller, request.key, request.part, request.purpose)
        is_new = wanted not in self._queued
        if is_new and (answer := self._products.answer(request)).body is None:
            return self._calls.reply(request, answer)
        requests = self._queued.setdefault(wanted, {})
        requests[request.call_id] = request, self._clock.now()
        self._calls.reply(request, QUEUED)
        if is_new:
            crossing = self._crossings[wanted] = Crossing(
                request.caller,
                request.delivery.part_mb,
                partial(self._is_wanted, wanted, requests),
                partial(self._crossed, wanted, self._clock.now()),
                is_under_way=False,
                is_for_client=request.purpose == "client",
            )
            self._line.carry(crossing)
        if request.purpose == "copy" and wanted in self._crossings and request.caller in self._sites_behind():
            self._line.hurry(self._crossings[wanted])

    def _is_wanted(self, wanted: _Wanted, requests: _Requests) -> bool:
        since_s = self._clock.now() - 3 * SILENT_WALL_S * self._clock.speed
        for call_id in [call_id for call_id, (_, at_s) in requests.items() if at_s < since_s]:
            del requests[call_id]
        if not requests and self._queued.get(wanted) is requests:
            del self._queued[wanted], self._crossings[wanted]
        return bool(requests)

    def _crossed(self, wanted: _Wanted, queued_s: float) -> None:
        del self._crossings[wanted]
        for request, _ in self._queued.pop(wanted).values():
            self._send(request, queued_s)
