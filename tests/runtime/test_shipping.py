"""Hosts share out the making of the contact plan, and fetch the rest. Each has a folder, and sites a Unix socket."""

import asyncio
import errno
import os
import select
import socket
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from overfly.aio.frames import frame
from overfly.contacts import plan
from overfly.contacts.notices import COMMITTED
from overfly.contacts.plan import ContactPlan, Span
from overfly.contacts.tuning import Tuning
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.runtime.shipping import fetcher, process, stock
from overfly.runtime.shipping.depot import Depot, InStock
from overfly.runtime.shipping.fetcher import Fetcher
from overfly.runtime.shipping.keeper import Keeper
from overfly.runtime.shipping.publisher import NoticePublisher
from overfly.runtime.shipping.stock import Stock, published_plan
from tests.fleets import small

SITES = "x", "y", "z"
MOVED = (FleetVersion.of(2, 0, 100, [replace(small().satellites[0], mean_anomaly_deg=7)]),)


class Hosts:
    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self._folder, self._monkeypatch = folder, monkeypatch
        self._sockets, self.servers = f"\0overfly test {os.getpid()} {id(self)} ", list[asyncio.Server]()
        self._made = folder / "made"
        self._made.touch()
        for module, timeout in ((stock, "FROZEN_WALL_S"), (fetcher, "STUCK_WALL_S")):
            monkeypatch.setattr(module, timeout, 3600)  # So no host seems lost on a busy machine.
        make = ContactPlan._make

        def noted(contacts: ContactPlan, span: Span) -> object:
            if span.first == span.last and contacts.folder:
                with self._made.open("a") as file:
                    file.write(f"{contacts.folder.parent.name} {span}\n")
            return make(contacts, span)

        monkeypatch.setattr(ContactPlan, "_make", noted)

    def makers(self) -> set[str]:
        return {line.split()[0] for line in self._made.read_text().splitlines()}

    def most_makings(self) -> int:
        return max(Counter(line.split(" ", 1)[1] for line in self._made.read_text().splitlines()).values())

    def plan(self, host: str) -> ContactPlan:
        return published_plan(small(), self._folder / host)

    def rows(self, host: str, versions: tuple[FleetVersion, ...] = ()) -> list[object]:
        return list(self.plan(host).following(Almanac(versions)).rows(0, 86_400))

    def upgrade(self) -> None:
        """From now on, hosts run a release that would plan other contacts."""
        self._monkeypatch.setattr(plan, "Tuning", partial(Tuning, extra_cost_s=200, shortest_pass_s=200))

    async def serve(self, *sites: str) -> None:
        for site in sites:
            (its := Stock(self.plan(site))).show_life()

            async def answer(
                reader: asyncio.StreamReader, writer: asyncio.StreamWriter, its: Stock = its
            ) -> None:
                try:
                    await Depot(its).serve("", reader, writer)
                finally:
                    writer.close()

            self.servers.append(await asyncio.start_unix_server(answer, self._sockets + site))

    def keeper(self, host: str) -> Keeper:
        def call(site: str) -> Awaitable[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
            return asyncio.open_unix_connection(self._sockets + site)

        contacts = self.plan(host)
        return Keeper(
            contacts, Fetcher(Stock(contacts), SITES, host if host in SITES else None, call), lambda: 0
        )

    async def start(self, *hosts: str) -> None:
        await asyncio.gather(*(self.keeper(host).gather() for host in hosts))


def with_hosts(play: Callable[[Hosts], Awaitable[None]]) -> Callable[[Path, pytest.MonkeyPatch], None]:
    async def closing(hosts: Hosts) -> None:
        await asyncio.wait_for(play(hosts), 600)
        for server in hosts.servers:
            server.close()

    def test(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        ContactPlan(small()).following(Almanac(MOVED)).near(0)  # Otherwise each maker would load the kernels.
        asyncio.run(closing(Hosts(tmp_path, monkeypatch)))

    return test


@with_hosts
async def test_each_block_is_made_once_and_only_by_a_site(hosts: Hosts) -> None:
    await hosts.serve(*SITES)
    await hosts.start(*SITES, "sky")
    assert hosts.rows("sky") == hosts.rows("x") == list(ContactPlan(small()).rows(0, 86_400))
    assert (hosts.makers(), hosts.most_makings()) == (set(SITES), 1)


@with_hosts
async def test_a_site_that_is_gone_or_whose_keeper_is_frozen_is_passed_over(hosts: Hosts) -> None:
    await hosts.serve("x", "y")
    os.utime(Stock(hosts.plan("y")).folder / "pulse", (0, 0))
    await hosts.start("x", "sky")
    assert hosts.makers() == {"x"}


@with_hosts
async def test_a_host_that_reaches_no_site_makes_its_own(hosts: Hosts) -> None:
    await hosts.start("sky")
    assert hosts.plan("sky").missing(0, 0) == []


@with_hosts
async def test_a_damaged_parcel_is_not_taken(hosts: Hosts) -> None:
    await hosts.start("x")
    first, second, third, *_ = sorted(Stock(hosts.plan("x")).folder.glob("*.parcel"))
    first.write_bytes(third.read_bytes())
    second.write_bytes(second.read_bytes()[:-9])
    await hosts.serve("x")
    await hosts.start("sky")
    assert hosts.rows("sky") == hosts.rows("x")


@with_hosts
async def test_a_new_release_keeps_the_published_blocks(hosts: Hosts) -> None:
    await hosts.start("x")
    published = hosts.rows("x")
    hosts.upgrade()
    await hosts.serve("x", "y")
    await hosts.start("x", "y")
    assert hosts.rows("x") == hosts.rows("y") == published != list(ContactPlan(small()).rows(0, 86_400))


@with_hosts
async def test_a_site_that_was_cut_off_gives_way_to_the_majority(hosts: Hosts) -> None:
    await hosts.start("x", "y")
    published = hosts.rows("x")
    hosts.upgrade()
    await hosts.start("z")
    assert hosts.rows("z") != published
    await hosts.serve(*SITES)
    await hosts.start(*SITES)
    assert hosts.rows("x") == hosts.rows("z") == published
    assert len({hosts.plan(site).far(0).contacts.end_s.tobytes() for site in SITES}) == 1


@with_hosts
async def test_a_new_version_is_mended_once_and_reaches_a_host_without_a_station(hosts: Hosts) -> None:
    await hosts.serve("x")
    keeping = [asyncio.create_task(hosts.keeper(host).keep()) for host in ("x", "sky")]
    leader = NoticePublisher(SimpleNamespace(now=lambda: 0), hosts.plan("x"))
    leader.prepare(MOVED, 0, [40])
    while leader.is_preparing(MOVED, [40]):
        await asyncio.sleep(0.01)
    leader.follow(MOVED, 0)
    sky = hosts.plan("sky").following(Almanac(MOVED))
    while Stock(sky).notice(COMMITTED).read().versions != MOVED or sky.missing(0, 0):
        await asyncio.sleep(0.01)
    assert hosts.rows("sky", MOVED) == hosts.rows("x", MOVED) != hosts.rows("x")
    assert (hosts.makers(), hosts.most_makings()) == ({"x"}, 1)
    for task in keeping:
        task.cancel()


@with_hosts
async def test_a_notice_that_a_full_disk_has_refused_is_written_once_there_is_room(hosts: Hosts) -> None:
    refused, write_bytes = Counter[str](), Path.write_bytes

    def write_at_second_try(path: Path, data: bytes) -> int:
        if path.stem == Path(COMMITTED).stem:
            refused[path.parent.name] += 1
            if refused[path.parent.name] == 1:
                raise OSError(errno.ENOSPC, "No space left on device")
        return write_bytes(path, data)

    await hosts.serve("x")
    keeping = [asyncio.create_task(hosts.keeper(host).keep()) for host in ("x", "sky")]
    clock = SimpleNamespace(
        now=lambda: 0, speed=1, at=lambda _, call: asyncio.get_running_loop().call_soon(call)
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "write_bytes", write_at_second_try)
        NoticePublisher(clock, hosts.plan("x")).follow(MOVED, 0)
        while Stock(hosts.plan("sky")).notice(COMMITTED).read().versions != MOVED:
            await asyncio.sleep(0.01)
    assert refused == {"x": 2, "sky": 2}
    for task in keeping:
        task.cancel()


def test_a_host_calls_the_sites_under_each_of_its_names_since_any_may_have_retired(tmp_path: Path) -> None:
    names = [satellite.name for satellite in small().satellites]
    for name in names:
        (tmp_path / f"{name}.key").touch()
    callers = process._callers(SimpleNamespace(credentials=tmp_path, is_in_cluster=True, fleet=small()))
    assert sorted(callers) == sorted(names) and callers[:4] != sorted(names)[:4]


@with_hosts
async def test_asking_ends_whenever_it_is_cancelled(hosts: Hosts) -> None:
    """A host's start waits for that end, and the cancellation may come just as an answer does."""
    for turns in range(8):
        ours, theirs = socket.socketpair()
        reader, writer = await asyncio.open_unix_connection(sock=ours)
        call = partial(asyncio.sleep, 0, (reader, writer))
        asking = asyncio.create_task(
            fetcher._Site("x", lambda _, call=call: call(), Stock(hosts.plan("sky"))).ask()
        )
        while not select.select([theirs], [], [], 0)[0]:
            await asyncio.sleep(0)
        reader.feed_data(frame(codec.encode(InStock(True, 0, [], {}))))
        for _ in range(turns):
            await asyncio.sleep(0)
        was_running = asking.cancel()
        await asyncio.wait([asking])
        writer.close()
        theirs.close()
        assert asking.cancelled() == was_running
