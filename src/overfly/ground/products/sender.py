"""Sends products to the sites that ask for them, where lines are limited.

A product, or a part of one, keeps its place in the line's queue, and the time that it has had, for as long as its site
goes on asking. Each request is answered `QUEUED` meanwhile, so that site goes on waiting.

A copy for a site whose repair is behind comes first in idle time. One that is overdue itself is *pressing*, for
as long as no other site that is up has the product. It then takes slots: see `network/line.py`. If another has
it, the site is told that this copy can wait, so that it asks for those that cannot.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from overfly.ground.network.calls import CAN_WAIT, QUEUED, Calls
from overfly.ground.network.line import Backhaul
from overfly.ground.network.line_queue import Crossing
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, LostCopy, Purpose
from overfly.ground.products.store import ProductStore
from overfly.model.future import spawn
from overfly.model.ports import Host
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
        host: Host,
        sites: Sequence[str],
        membership: Membership,
        line: Backhaul,
        calls: Calls,
        products: ProductStore,
        send: Callable[[Fetch, float], None],
    ) -> None:
        """`send` answers a request with its bytes at once, and says when they were queued."""
        self._host, self._sites, self._membership = host, sites, membership
        self._line, self._calls, self._products, self._send = line, calls, products, send
        self._queued: dict[_Wanted, _Requests] = {}
        self._crossings: dict[_Wanted, Crossing] = {}

    def serve(self, request: Fetch) -> None:
        wanted = _Wanted(request.caller, request.key, request.part, request.purpose)
        is_new = wanted not in self._queued
        if is_new and (answer := self._products.answer(request)).body is None:
            return self._calls.reply(request, answer)
        requests = self._queued.setdefault(wanted, {})
        requests[request.call_id] = request, self._host.now()
        self._calls.reply(request, QUEUED)
        if is_new:
            crossing = self._crossings[wanted] = Crossing(
                request.caller,
                request.delivery.part_mb,
                partial(self._is_wanted, wanted, requests),
                partial(self._crossed, wanted, self._host.now()),
                is_under_way=False,
                is_for_client=request.purpose == "client",
                can_wait=request.can_wait,
            )
            self._line.carry(crossing)
        if request.purpose == "copy" and wanted in self._crossings:
            spawn(self._rank(wanted, request, is_new=is_new))

    async def _rank(self, wanted: _Wanted, request: Fetch, *, is_new: bool) -> None:
        """Find out how urgent a copy is: as it begins, and then for as long as it is held up."""
        is_overdue = request.due_s is not None and self._host.now() > request.due_s
        is_held_up = is_overdue or request.caller in self._membership.behind_with_repairs()
        if not (is_held_up or (is_new and request.part == 0 and not request.can_wait)):
            return
        crossing = self._crossings[wanted]
        lost = await self._lost_copy(request)
        if self._crossings.get(wanted) is not crossing:
            return
        if lost is None and not request.can_wait:
            self._queued[wanted].pop(request.call_id, None)
            self._calls.reply(request, CAN_WAIT)
        crossing.can_wait = lost is None
        if is_held_up:
            self._line.hurry(crossing, lost if is_overdue else None)

    async def _lost_copy(self, request: Fetch) -> LostCopy | None:
        """Return the lost copy that is to be replaced, unless the product is safe without it."""
        key, delivery, name, uploads = request.key, request.delivery, self._host.name, self._products.uploads
        others = [site for site in self._membership.live_product_sites() if site != name]
        is_safe = (
            await self._products.census.holders(others, key, delivery)
            or (uploads and uploads.has_receipt(key, delivery))
            or self._products.is_removed(key, delivery)
        )
        down = (site for site in self._sites if site not in others)
        losers = tuple(sorted({request.caller, *delivery.sites, *down} - {name}))
        return None if is_safe else LostCopy(key, losers)

    def _is_wanted(self, wanted: _Wanted, requests: _Requests) -> bool:
        since_s = self._host.now() - 3 * SILENT_WALL_S * self._host.speed
        for call_id in [call_id for call_id, (_, at_s) in requests.items() if at_s < since_s]:
            del requests[call_id]
        if not requests and self._queued.get(wanted) is requests:
            del self._queued[wanted], self._crossings[wanted]
        return bool(requests)

    def _crossed(self, wanted: _Wanted, queued_s: float) -> None:
        del self._crossings[wanted]
        for request, _ in self._queued.pop(wanted).values():
            self._send(request, queued_s)
