"""Fetches products from other sites, part by part.

A copy that a site is to keep is never given up for being slow, only for standing still. Such copies wait for each
other, so that they neither fill the holder's buffers nor share a limited line, where each is of use only when whole.

Where lines are limited, copies get only their idle time. If that gives them less than their share, the repair is
*behind*, and ground control admits no job until it has caught up.
"""

import math
from collections import deque
from typing import NamedTuple

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Fetch, Purpose
from overfly.ground.products.large_transfer import PIECE_WALL_S
from overfly.ground.products.shelf import matches, parts_of
from overfly.model.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.job import Delivery
from overfly.model.ports import Host, call_next_turn, sleep

FETCH_WALL_S = 2.0
"""How long a fetch of a small product may stand still."""
COMING_MB = 32
"""The most real megabytes of copies that are on their way to one site, unless a single part is larger."""


class Fetched(NamedTuple):
    source: str
    data: bytes


class Absence(NamedTuple):
    """The finding that the reachable product sites have all answered, and do not have all of a product between them."""

    unreachable: tuple[str, ...]

    @property
    def kind(self) -> str:
        return "product_out_of_reach" if self.unreachable else "product_lost"


class Fetcher:
    def __init__(self, host: Host, fleet: Fleet, membership: Membership, calls: Calls) -> None:
        self._host, self._fleet, self._membership, self._calls = host, fleet, membership, calls
        self._waiting: deque[tuple[float, Future[None]]] = deque()
        self._coming_mb: list[float] = []
        self._for_clients: dict[tuple[str, str, int], Future[Fetched | None]] = {}
        self._due_s = self._ended_s = -math.inf
        """When the latest copy would be here if all had had their share of the line, and when one last ended."""

    @property
    def is_behind(self) -> bool:
        """Whether the copies that this site needs have had less than their share of a limited line."""
        patience_s = self._fleet.policy.stations.repair_patience_s
        return bool(self._fleet.ground and self._coming_mb) and self._host.now() > self._due_s + patience_s

    async def for_client(self, key: str, delivery: Delivery, part: int) -> Fetched | None:
        """Fetch a part that is not to be kept.

        Concurrent calls share one fetch, so that it crosses the line once. Each still takes the part's time on the
        line, so that no download is quicker than the line for having come in the wake of another.
        """
        crossed_s = self._host.now() + self._fleet.line_s(delivery.part_mb)
        if (shared := self._for_clients.get(name := (key, delivery.sha256, part))) is None:
            shared = self._for_clients[name] = Future()
            spawn(self._fetch_shared(key, delivery, part))
        if (fetched := await shared) and (early_s := crossed_s - self._host.now()) > 0:
            await sleep(self._host, early_s)
        return fetched

    async def to_keep(self, key: str, delivery: Delivery, part: int, first: str = "") -> Fetched | None:
        """Fetch a part for this site's own copy. The site `first` is asked before the others."""
        size_mb = COMING_MB if self._fleet.ground else delivery.part_mb / self._fleet.settings.byte_scale
        self._waiting.append((size_mb, turn := Future[None]()))
        self._let_in()
        await turn
        self._set_due(delivery)
        fetched = await self._ask_sites(key, delivery, part, "copy", first)
        self._coming_mb.remove(size_mb)
        self._ended_s = self._host.now()
        call_next_turn(self._host, self._let_in)
        return fetched

    async def absence(self, key: str, delivery: Delivery) -> Absence | None:
        """Check whether a product is really missing, by asking every reachable product site which parts it has.

        Return None if they have all of it between them, or if any does not answer in time.
        """
        sites, lacking = self._membership.live_product_sites(), set(parts_of(delivery))
        for asked in [
            self._calls.ask(site, FETCH_WALL_S, Fetch, key, delivery, 0, "count") for site in sites
        ]:
            if (answer := await asked).code != 200:
                return None
            lacking -= {index for index, is_there in enumerate(answer.body or b"") if is_there}
        return Absence(tuple(site for site in self._fleet.sites if site not in sites)) if lacking else None

    def _let_in(self) -> None:
        while self._waiting and (
            not self._coming_mb or sum(self._coming_mb) + self._waiting[0][0] <= COMING_MB
        ):
            size_mb, turn = self._waiting.popleft()
            self._coming_mb.append(size_mb)
            turn.resolve(None)

    def _set_due(self, delivery: Delivery) -> None:
        if self._fleet.ground:
            policy, now_s = self._fleet.policy.stations, self._host.now()
            is_new_repair = now_s > self._ended_s + policy.repair_patience_s
            from_s = now_s if is_new_repair else min(now_s, max(self._due_s, now_s - policy.repair_arrears_s))
            self._due_s = from_s + self._fleet.line_s(delivery.part_mb) / policy.repair_share

    async def _fetch_shared(self, key: str, delivery: Delivery, part: int) -> None:
        """Answer all who wait for a part, also if the first of them has gone, or the fetch raises."""
        name = key, delivery.sha256, part
        try:
            fetched = await self._ask_sites(key, delivery, part, "client")
        except (
            Exception
        ):  # With `finally`, the garbage collector could wake the callers at a node that has stopped.
            self._for_clients.pop(name).resolve(None)
            raise
        self._for_clients.pop(name).resolve(fetched)

    async def _ask_sites(
        self, key: str, delivery: Delivery, part: int, purpose: Purpose, first: str = ""
    ) -> Fetched | None:
        still_wall_s, by_s = PIECE_WALL_S if delivery.parts else FETCH_WALL_S, math.inf
        if purpose == "client" and self._fleet.ground:
            wait_s = self._fleet.policy.stations.download_wait_s
            by_s = (
                self._host.now()
                + wait_s
                + self._fleet.line_s(delivery.part_mb)
                + still_wall_s * self._host.speed
            )
        for site in sorted(
            self._membership.product_sites(key, delivery.sites), key=lambda site: site != first
        ):
            if site != self._host.name:
                asked = self._calls.ask_for_data(
                    site, still_wall_s, by_s, Fetch, key, delivery, part, purpose
                )
                if (data := (await asked).body) is not None and (delivery.parts or matches(data, delivery)):
                    return Fetched(site, data)
        return None
