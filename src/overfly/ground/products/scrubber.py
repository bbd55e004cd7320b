"""The scrubber: a control site's background check and repair of the products that belong at it.

A product belongs at the first few of its sites, which `Membership.keepers` names. Each control site
verifies the products that belong at it, and fetches those that it lacks. So a lost copy is replaced without any list of
copies to maintain. A site that cannot receive a product, or read it back, says so, and the next site takes its place.
It keeps trying, and gets its place back when it succeeds.

A site that has no room for a product is *crowded out* of it, and must get the next sites to keep it instead. It still
keeps all that it has, so a disk that fills up causes no copying.

A delivery makes two copies. Where that may leave this site out, it also follows the deliveries between its rounds.

A round only looks for what is lacking. It reads the products of the jobs that are still in the records, and the
archive's new segments. The whole archive is checked only when another site leaves its place, since more products then
belong here: see `checked.py`. That check reads no product, which is left to `sweep.py`.

What a round finds lacking is mended several products at a time, and each is tried again until it is here or missing. So
neither a lost message nor a slow copy holds up the others. `mending_order.py` says which come first.

A product that no reachable site has is *missing*. Its first site reports it once, and asks for it again once in
each round. One that only cannot be read is missing too, but is tried as often as any other, since nothing announces
the end of such errors. One that has been removed is neither mended nor missing.

A site *has its share* once a round has found the whole archive here, and every product that belongs here has come, with
the same product sites up as are now. Those must be at least two. Until then, losing another disk may lose a product. A
product that is lost for good is not waited for.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import Struct

from overfly.ground.network.membership import Membership, Places
from overfly.ground.network.messages import Alarm
from overfly.ground.network.stations import Need
from overfly.ground.products.census import Absence
from overfly.ground.products.checked import CheckedSegments
from overfly.ground.products.crowded_out import CrowdedOut
from overfly.ground.products.mending_order import MendingOrder
from overfly.ground.products.parts import is_same, parts_of
from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import HEAD, JOB, decode_record, head_of, read_all
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.ports import SiteHost, next_turn, sleep
from overfly.model.timeouts import FROZEN_WALL_S, REST_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S

ROUND_S = 2 * 3600
MENDERS = 16
"""The most products that are being mended at once, but for those that are waiting for all others."""
JOBS_PER_TURN = 100
"""A round checks this many of the jobs in the records before it lets other work run."""
MAX_NAMED_JOBS = 200
"""The most jobs that one alarm names. Losing two disks can lose a tenth of all products, which is too many to list."""


class RepairProgress(Struct, frozen=True):
    """How far a site has come in getting its share of the archive and of the products."""

    jobs_to_check: int
    """The jobs in the records that the present round has yet to look at."""
    segments_to_fetch: int
    segments_to_check: int
    """The segments of the archive whose jobs the round has yet to look at."""
    products_to_fetch: int
    """The products that belong at this site, and that it has found lacking or doubts."""
    products_fetched: int
    """The products that this site lacked and has fetched, since it started."""
    products_out_of_reach: int
    """The products of which this site should keep a copy, and which only sites that are down can have."""


@dataclass(eq=False)
class Scrubber:
    _host: SiteHost
    _membership: Membership
    _products: ProductStore
    _registry: Registry
    _checked: CheckedSegments
    _report: Callable[[Alarm], None]
    missing: dict[str, Absence] = field(default_factory=dict)
    short_of_a_copy: set[str] = field(default_factory=set)
    """The jobs whose product lacked a copy when this site last checked it, and could not be given one."""
    incomplete_segments: set[int] = field(default_factory=set)
    """The segments that have yet to be checked."""
    _counted: int = 0
    """How many segments have been queued for checking since a product site last joined or left."""
    _places: Places | None = None
    """Where products belonged when the latest round began."""
    _reported: set[tuple[str, str]] = field(default_factory=set)
    _is_complete: bool = False
    """Whether a round has run to its end since products were last lost or came to belong elsewhere."""
    _is_looking: bool = False
    """Whether a round is under way. It may yet find a product that cannot wait."""
    _out_of_reach: set[str] = field(default_factory=set)
    _standing_in: set[str] = field(default_factory=set)
    """The products out of reach for which this site only stands in. It waits for them only if a holder may be up."""
    _jobs_to_check: int = 0
    _segments: int = 0
    """How many segments the archive had in the latest round."""
    _lacking: dict[str, bytes] = field(default_factory=dict)
    """The products that are being mended, or are waiting in `_to_mend`. They are encoded, as they may be all."""
    _menders: int = 0
    _given_up: dict[str, Delivery] = field(default_factory=dict)
    """The products that are missing, which are asked for once in each round. Asking holds up nothing."""
    _era: Era = FIRST_ERA
    _revision: int = 0
    """Up to where the jobs in the records have been looked at."""
    _has_had_share: bool = False

    def __post_init__(self) -> None:
        self._crowded_out = CrowdedOut(self._host, self._membership, self._products)
        can_wait = self._can_wait if self._products.fetcher.has_limited_line else None
        self._to_mend = MendingOrder(self._delivery, can_wait, self._start_mending)
        self._follows = self._membership.copies > 2
        """Whether a delivery may leave this site out, though its product belongs here."""

    @property
    def has_share(self) -> bool:
        """Whether this site is known to hold the whole archive, and all the products that belong at it."""
        if self._membership.are_placing() and not self._has_had_share:
            return False  # A full site may yet ask this one to keep what its last disk had.
        if self._standing_in and self._membership.is_cut_from_a_site():
            return False
        is_lacking = self._out_of_reach or any(self._crowded_out.short.values())
        return self._is_settled and not is_lacking and len(self._membership.live_product_sites()) >= 2

    async def has_share_now(self) -> bool:
        """As `has_share`, with every product that was delivered before this call. A new one gets a moment to come."""
        if self._follows and self.has_share and not await self._follow():
            return False
        host = self._host
        give_up_s = host.now() + SAMPLE_WALL_S * host.speed
        while self._follows and self._is_complete and self._is_mending and host.now() < give_up_s:
            await sleep(host, REST_WALL_S * host.speed)
        return self.has_share

    @property
    def is_placing(self) -> bool:
        """Whether this site may be about to ask others to keep products for which it has no room."""
        return self._is_short_of_room and not self._is_settled

    @property
    def _is_mending(self) -> bool:
        return bool(self._menders) or not self._to_mend.is_sorted

    @property
    def _is_short_of_room(self) -> bool:
        return bool(self._products.wanted_bytes) or self._host.name in self._membership.full

    @property
    def _is_settled(self) -> bool:
        is_known = self._is_complete and not (self._products.has_lost_one or self._sites_have_changed())
        return is_known and all(key in self._given_up for key in self._lacking)

    def need(self) -> Need | None:
        return self._products.fetcher.need(self._to_mend.first_mb)

    def progress(self) -> RepairProgress:
        return RepairProgress(
            self._jobs_to_check,
            max(0, self._segments - self._registry.archive.count),
            len(self.incomplete_segments),
            len(self._lacking),
            self._products.fetched,
            len(self._out_of_reach),
        )

    async def work(self) -> None:
        host = self._host
        due_s, report_s, changed, is_cut = 0.0, 0.0, False, False
        spawn(self._crowded_out.watch(self._mend_soon))
        while True:
            await sleep(host, SILENT_WALL_S * host.speed)
            if self._sites_have_changed():
                changed = True
                self._products.fetcher.let_none_wait()
                self._to_mend.sort_again()
            self._places = self._membership.places()
            was_cut, is_cut = is_cut, self._membership.is_cut_from_a_site()
            if is_cut and not was_cut:
                self._mend_those_out_of_reach()
            self._start_mending()
            if changed or self._products.has_lost_one:
                self._counted, self._products.has_lost_one, due_s = 0, False, -math.inf
                self._is_complete = False
            if host.now() >= due_s and await self._can_read_records():
                # A product that was being delivered as a site left is not in the records yet, so check again soon.
                self._is_looking = True
                is_complete = await self._round()
                self._is_looking = False
                self._start_mending()
                self._is_complete |= is_complete
                settled, changed = is_complete and not changed, False
                gap_s = FROZEN_WALL_S * host.speed
                due_s = host.now() + (max(gap_s, ROUND_S) if settled else gap_s)
            self._follows |= self._is_short_of_room
            if self._follows and self._is_complete and not await self._follow():
                due_s, self._is_complete = -math.inf, False
            self._has_had_share |= self.has_share
            if not self._lacking or host.now() >= report_s:
                report_s = host.now() + FROZEN_WALL_S * host.speed
                self._report_missing()
            if self.has_share and not (
                self._lacking or self.short_of_a_copy or self._crowded_out.waiting or self.incomplete_segments
            ):
                self._checked.note(self._sites_up(), self._counted)
                host.disk.drop_orphans()

    def _sites_up(self) -> list[str]:
        """Return the sites that decide this one's share. There are none while any site has given up a place."""
        name, places = self._host.name, self._membership.places()
        return list(places.live_sites) if name in places.live_sites and not places.cannot_keep else []

    def _sites_have_changed(self) -> bool:
        return self._membership.places() != self._places

    async def _can_read_records(self) -> bool:
        """Return whether the replicated records can be read.

        They may not be yet at a site with a new disk, and a round that started then would be wasted.
        """
        try:
            await self._host.records.get(HEAD)
        except Unavailable:
            return False
        return True

    def _report_missing(self) -> None:
        fresh: dict[Absence, list[str]] = {}
        for key, absence in self.missing.items():
            if (key, absence.kind) not in self._reported:
                fresh.setdefault(absence, []).append(key)
        self._reported = {(key, absence.kind) for key, absence in self.missing.items()}
        for absence, keys in fresh.items():
            about = [*absence.unreachable, *absence.unreadable]
            self._report(Alarm(self._host.name, absence.kind, about, keys[:MAX_NAMED_JOBS], self._host.now()))

    async def _follow(self) -> bool:
        """Check the jobs that have changed since they were last looked at. Return False if they cannot be read."""
        looked_at = self._era, self._revision
        try:
            entries = await self._host.records.changed(JOB, self._revision)
        except Unavailable:
            return False
        for number, entry in enumerate(entries, 1):
            if (record := decode_record(entry.value)).delivery and not record.removed:
                self._products.accept(record.key, record.delivery)
                await self._check(record, reading=False)
            if number % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        if looked_at == (self._era, self._revision):
            self._revision = max((entry.revision for entry in entries), default=self._revision)
        return True

    async def _round(self) -> bool:
        """Look for the products that this site must mend. Return False if the records or the archive cannot be read.

        The records are read before the archive, so that a job that is archived during the round is not missed.
        """
        spawn(self._products.census.recount())
        for key, delivery in list(self._given_up.items()):
            if not self._is_complete:
                self._given_up.pop(key, None)
            self._mend_soon(key, delivery)
        try:
            entries = [entry async for entry in read_all(self._host.records, JOB)]
            head = head_of(await self._host.records.get(HEAD))
            if head.era != self._era:
                self._era, self._revision = head.era, 0
            count = self._segments = head.count
            self.incomplete_segments.update(range(self._counted + 1, count + 1))
            self._counted, self._jobs_to_check = count, len(entries)
            for entry in entries:
                await self._check(head.horizon.shown(decode_record(entry.value)), reading=True)
                self._jobs_to_check -= 1
                if self._jobs_to_check % JOBS_PER_TURN == 0:
                    await next_turn(self._host)
            await self._registry.archive.follow(head)
            for key in dict.fromkeys(
                (*self._products.doubted(), *sorted(self.short_of_a_copy), *self._crowded_out.waiting)
            ):
                if key not in self._given_up and (record := self._registry.archive.record(key)):
                    await self._check(head.horizon.shown(record), reading=False)
                    await next_turn(self._host)
            if self.incomplete_segments:
                checked = self._checked.count(self._sites_up())
                self.incomplete_segments = {number for number in self.incomplete_segments if number > checked}
            for number in sorted(self.incomplete_segments, reverse=True):
                for filed in (await self._registry.archive.segment(number)).jobs:
                    await self._check(head.horizon.shown(filed.record), reading=False)
                if self._sites_have_changed():
                    return False
                self.incomplete_segments.remove(number)
                await sleep(self._host, REST_WALL_S * self._host.speed)
        except Unavailable:
            return False
        return True

    async def _check(self, record: JobRecord, *, reading: bool) -> None:
        """Have a job's product mended if it belongs here and is lacking. Its bytes are verified only if `reading`."""
        key, delivery, shelf = record.key, record.delivery, self._products.shelf
        if delivery is None:
            return
        if not record.removed and self._belongs_here(key, delivery):
            for index in parts_of(delivery) if reading and shelf.has(key, delivery) else ():
                shelf.read(key, delivery, index)
                if index:
                    await next_turn(self._host)
            if not self._products.is_kept(key, delivery):
                return self._mend_soon(key, delivery)
        self._note(key, delivery, None)

    def _mend_those_out_of_reach(self) -> None:
        for key, delivery in list(self._given_up.items()):
            if key in self._out_of_reach or key in self._standing_in:
                self._mend_soon(key, delivery)

    def _mend_soon(self, key: str, delivery: Delivery) -> None:
        if key not in self._lacking:
            self._lacking[key] = codec.encode(delivery)
            self._to_mend.add(key)
            self._start_mending()

    def _delivery(self, key: str) -> Delivery:
        return codec.decode(self._lacking[key], Delivery)

    async def _can_wait(self, key: str, delivery: Delivery) -> bool:
        others = [site for site in self._membership.live_product_sites() if site != self._host.name]
        return len(await self._products.census.holders(others, key, delivery)) >= 2

    def _start_mending(self) -> None:
        """Begin on more products, unless they would only wait for the line."""
        order, fetcher = self._to_mend, self._products.fetcher
        first, last = fetcher.queue.first, fetcher.queue.last
        while order.first and self._menders - len(last) < MENDERS and not first.waiting:
            spawn(self._try_to_mend(order.take_first()))
        knows_all = order.is_sorted and not self._is_looking
        while order.last and knows_all and self._menders < MENDERS and not last.waiting:
            fetcher.can_wait.add(key := order.last.popleft())
            spawn(self._try_to_mend(key))

    async def _try_to_mend(self, key: str) -> None:
        """Mend a product, or queue it again. The time that a try has taken counts towards the pause before the next."""
        again_s = self._host.now() + SILENT_WALL_S * self._host.speed
        self._menders += 1
        is_done = await self._mend(key, self._delivery(key))
        self._products.fetcher.can_wait.discard(key)
        if is_done:
            del self._lacking[key]
            await next_turn(self._host)
        else:
            self.short_of_a_copy.add(key)
            await sleep(self._host, max(0, again_s - self._host.now()))
            self._to_mend.add(key)
        self._menders -= 1
        self._start_mending()

    async def _mend(self, key: str, delivery: Delivery) -> bool:
        """Try once to get a good copy of a product that belongs here. Return False to try again soon."""
        absence, places = None, self._membership.places()
        if key in self._given_up and await self._products.absence(key, delivery) is None:
            self._given_up.pop(key, None)
        if self._belongs_here(key, delivery) and not await self._products.ensure_copy(
            key, delivery, is_on_record=True
        ):
            if (is_removed := await self._is_removed(key)) is None:
                return False
            elif not is_removed and await self._crowded_out.pass_on(key, delivery):
                self._note(key, delivery, None, is_passed_on=True)
                return places == self._membership.places()
            elif not is_removed:
                absence = await self._products.absence(key, delivery)
                if absence and absence.unreadable:
                    self._note(key, delivery, absence)
                    return False
                if absence and await self._products.bring_within_reach(key, delivery, absence):
                    return False
                # Stop trying only if no site has come or gone meanwhile. One that comes later starts a new round.
                if absence is None or self._sites_have_changed() or places != self._places:
                    return False
                if await self._is_removed(key) is not False:  # The others may have just discarded it.
                    return False
        self._note(key, delivery, absence)
        return True

    async def _is_removed(self, key: str) -> bool | None:
        """Return whether the records have removed a product, or None if they cannot be read."""
        try:
            record = await self._registry.record(key)
        except Unavailable:
            return None
        if is_removed := bool(record and record.removed):
            self._products.forget_troubles(key)
        return is_removed

    def _note(
        self, key: str, delivery: Delivery, absence: Absence | None, *, is_passed_on: bool = False
    ) -> None:
        """Note that this site has done all that it can for a product, which is missing if there is an `absence`."""
        name, sites = self._host.name, self._membership.product_sites(key, delivery.sites)
        self.missing.pop(key, None)
        self._given_up.pop(key, None)
        self._out_of_reach.discard(key)
        self._standing_in.discard(key)
        self.short_of_a_copy.discard(key)
        if not is_passed_on:
            self._crowded_out.forget(key)
        if absence is not None or key in self._crowded_out.short or len(sites) < 2:
            self.short_of_a_copy.add(key)
        if absence is not None:
            if not absence.unreadable:
                self._given_up[key] = delivery
            if sites[:1] == [name]:
                self.missing[key] = absence
            if absence.unreachable and name in self._membership.usual_sites(key, delivery.sites):
                self._out_of_reach.add(key)
            elif absence.unreachable:
                self._standing_in.add(key)

    def _belongs_here(self, key: str, delivery: Delivery) -> bool:
        """Another site may count on any copy that is here, so it belongs here until `surplus.py` has deleted it."""
        keepers, shelf = self._membership.keepers(key, delivery.sites), self._products.shelf
        if self._host.name in keepers or self._products.cannot_keep(key):
            return True
        return (entry := shelf.entry(key)) is not None and is_same(entry, delivery)
