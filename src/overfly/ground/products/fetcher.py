"""Fetches products from other sites, part by part.

A copy that a site is to keep is never given up for being slow, only for standing still. Such copies wait for each
other, so that they neither fill the holder's buffers nor share a limited line, where each is of use only when whole.
One whose sender finds that it has a second holder after all is set aside: see `copy_queue.py`.

Copies get only the lines' idle time. If that gives them less than their share, the repair is *behind*, and new jobs
may book only the rest of the lines' time until it has caught up. Its copies then come first in idle time, too, since
the data of jobs that have lost their slots can fill that for hours. Those that cannot wait take slots: see
`sender.py`.
"""

import math
import zlib
from functools import partial
from typing import NamedTuple

from overfly.ground.network.calls import CAN_WAIT, UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import TURN_S, Fetch, Purpose
from overfly.ground.network.stations import Need
from overfly.ground.products.copy_queue import CopyQueue
from overfly.ground.products.descriptions import UNREADABLE
from overfly.ground.products.parts import may_be_part
from overfly.ground.products.stalls import Stalls
from overfly.model.events.jobs import Relayed
from overfly.model.fleets.fleet import LARGE_REAL_MB, Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Delivery
from overfly.model.ports import Host, call_next_turn, sleep
from overfly.model.timeouts import CALL_WALL_S, PATIENCE_WALL_S

COMING_MB = 32
"""The most real megabytes of copies that are on their way to one site, unless a single part is larger."""


class Fetched(NamedTuple):
    source: str
    data: bytes


_SET_ASIDE = Fetched("", b"")


class Fetcher:
    def __init__(self, host: Host, fleet: Fleet, membership: Membership, calls: Calls) -> None:
        self._host, self._fleet, self._membership, self._calls = host, fleet, membership, calls
        self.stalls = Stalls(host)
        self.has_limited_line = fleet.line_mbps < math.inf
        self.queue = CopyQueue(self._fits)
        self.can_wait: set[str] = set()
        """The products that are being mended, and that the scrubber has found at two other sites."""
        self._for_clients: dict[tuple[str, str, int], Future[Fetched | None]] = {}
        self._due_s = self._ended_s = -math.inf
        """When the latest copy would be here if all had had their share of the line, and when one last ended."""
        self._behind_s = -math.inf
        """From when the repair is behind, unless the latest copy has come by then."""

    @property
    def is_behind(self) -> bool:
        """Whether the copies that this site needs have had less than their share of its line."""
        is_fetching = self.has_limited_line and bool(self.queue.first.coming_mb or self.queue.last.coming_mb)
        return is_fetching and self._host.now() > self._behind_s

    def need(self, later_mb: float) -> Need | None:
        """Return what the copies that cannot wait will take from jobs, with `later_mb` not yet asked for."""
        if not (self.is_behind and self.queue.first):
            return None
        return Need(self._behind_s, self._share_s(self.queue.first.size_mb + later_mb))

    def let_none_wait(self) -> None:
        """Forget which products have two other holders, since a site has come or gone."""
        self.can_wait.clear()
        self.queue.put_all_first()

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

    def direct_holders(self, key: str, delivery: Delivery) -> tuple[str, ...]:
        """Return the sites from which the API process may fetch a client's parts by itself.

        There are none where lines are limited, since the parts then queue for them. A small product is here sooner
        over the connection that is open already.
        """
        if delivery.parts is None or self._fleet.line_s(delivery.part_mb):
            return ()
        return tuple(site for site in self._other_sites(key, delivery) if site in self._fleet.sites)

    async def description(self, key: str, delivery: Delivery) -> Answer | None:
        """Return the answer of the first other site that can read the product: see `descriptions.py`."""
        for site in self._other_sites(key, delivery):
            answer = await self._calls.ask_for_data(
                site, self._still_wall_s(delivery), math.inf, Fetch, key, delivery, 0, "description"
            )
            if answer.body is not None or answer.code == UNREADABLE:
                return answer
        return None

    async def to_keep(self, key: str, delivery: Delivery, part: int, first: str = "") -> Fetched | None:
        """Fetch a part for this site's own copy. The site `first` is asked before the others."""
        can_wait = key in self.can_wait
        while True:
            row = await self.queue.turn(delivery.part_mb, can_wait=can_wait)
            self._set_due(delivery)
            began_s, stalled, can_wait = self._host.now(), list[str](), row is self.queue.last
            fetched = await self._ask_sites(key, delivery, part, "copy", stalled, first, can_wait=can_wait)
            row.coming_mb.remove(delivery.part_mb)
            self._ended_s = self._host.now()
            call_next_turn(self._host, partial(self.queue.let_in, is_stuck=bool(stalled)))
            if fetched is not _SET_ASIDE:
                break
            can_wait, self._due_s = True, self._due_s - self._share_s(delivery.part_mb)
        if fetched:
            self.stalls.end(key)
        else:
            self.stalls.note(key, began_s, stalled)
        return fetched

    def _fits(self, size_mb: float) -> bool:
        """Return whether copies of `size_mb` in all fit both the buffers and one turn on the line."""
        return (
            size_mb <= COMING_MB * self._fleet.settings.byte_scale and self._fleet.line_s(size_mb) <= TURN_S
        )

    def _set_due(self, delivery: Delivery) -> None:
        """A repair stays behind until it has caught up. A copy's own time counts towards the patience with it."""
        policy, now_s = self._fleet.policy.stations, self._host.now()
        is_new_repair = now_s > self._ended_s + policy.repair_patience_s
        from_s = now_s if is_new_repair else min(now_s, max(self._due_s, now_s - policy.repair_arrears_s))
        self._due_s = from_s + self._share_s(delivery.part_mb)
        if from_s == now_s or now_s <= self._behind_s:
            self._behind_s = max(self._due_s, from_s + policy.repair_patience_s)

    def _share_s(self, size_mb: float) -> float:
        """Return how long copies of that size take in their share of the line."""
        return self._fleet.line_s(size_mb) / self._fleet.policy.stations.repair_share

    async def _fetch_shared(self, key: str, delivery: Delivery, part: int) -> None:
        """Answer all who wait for a part, also if the first of them has gone, or the fetch raises."""
        name = key, delivery.sha256, part
        try:
            fetched = await self._ask_sites(
                key, delivery, part, "client", [], self._sender(key, delivery, part)
            )
        except (
            Exception
        ):  # With `finally`, the garbage collector could wake the callers at a node that has stopped.
            self._for_clients.pop(name).resolve(None)
            raise
        self._for_clients.pop(name).resolve(fetched)

    def _sender(self, key: str, delivery: Delivery, part: int) -> str:
        """Return which holder is asked first for a client's part. Where lines are limited, all of them take a share."""
        if not self._fleet.line_s(delivery.part_mb) or not (
            holders := self._membership.keepers(key, delivery.sites)
        ):
            return ""
        return holders[(zlib.crc32(f"{self._host.name} {key}".encode()) + part) % len(holders)]

    def _other_sites(self, key: str, delivery: Delivery) -> list[str]:
        return [
            site for site in self._membership.product_sites(key, delivery.sites) if site != self._host.name
        ]

    def _still_wall_s(self, delivery: Delivery) -> float:
        """Return for how long a fetch may stand still. That grows with the product's size."""
        real_mb = delivery.size_mb / self._fleet.settings.byte_scale
        return min(CALL_WALL_S * (1 + real_mb / LARGE_REAL_MB), PATIENCE_WALL_S)

    async def _ask_sites(
        self,
        key: str,
        delivery: Delivery,
        part: int,
        purpose: Purpose,
        stalled: list[str],
        first: str,
        *,
        can_wait: bool = False,
    ) -> Fetched | None:
        """Ask one site after the other, and add to `stalled` those that are heard and send nothing."""
        host, fleet, still_wall_s = self._host, self._fleet, self._still_wall_s(delivery)
        wait_s = fleet.policy.stations.download_wait_s if purpose == "client" else math.inf
        by_s = host.now() + wait_s + fleet.line_s(delivery.part_mb) + still_wall_s * host.speed
        due_s = self._behind_s if purpose == "copy" and fleet.line_s(delivery.part_mb) else None
        for site in sorted(self._other_sites(key, delivery), key=lambda site: site != first):
            asked_s = host.now()
            answer = await self._calls.ask_for_data(
                site, still_wall_s, by_s, Fetch, key, delivery, part, purpose, due_s, can_wait
            )
            if answer.code == CAN_WAIT.code and purpose == "copy" and not can_wait:
                return _SET_ASIDE
            if answer.body is not None and may_be_part(answer.body, delivery):
                if purpose == "client" and fleet.line_s(delivery.part_mb):
                    start_s = asked_s if answer.queued_s is None else min(asked_s, answer.queued_s)
                    host.log(Relayed(key, start_s, delivery.part_mb, site))
                return Fetched(site, answer.body)
            if answer.code == UNSURE.code and self._membership.hears(site):
                stalled.append(site)
        return None
