"""etcd's leadership follows the site that writes, if that is far away."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import AsyncExitStack
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from overfly.aio.bridge import awaited
from overfly.model.events.event import Event
from overfly.model.events.sites import EtcdHandingOver
from overfly.runtime.etcd import leadership
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.records import EtcdRecords
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.etcd_sites import free_addresses, issue_keys
from tests.cluster.test_etcd_witnesses import ignore, running


@pytest.fixture
def disks(tmp_path: Path) -> Iterator[Path]:
    """A folder in memory, where there is room. A sync that other work stalls for seconds ends etcd's quorum."""
    memory = Path("/dev/shm")
    with TemporaryDirectory(dir=memory if shutil.disk_usage(memory).free > 1e9 else tmp_path) as folder:
        yield Path(folder)


def test_the_lead_follows_the_writer_and_none_of_its_commits_is_lost_on_the_way(
    tmp_path: Path, disks: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """These commits expect nothing, so none can be repeated, and one that etcd dropped would fail."""
    for name, value in (("FAR_WALL_S", -1), ("SETTLED_WALL_S", 0), ("PATIENCE_WALL_S", 0)):
        monkeypatch.setattr(leadership, name, value)
    addresses, writers, givers, keys = free_addresses(3), [""], list[str](), count()
    issue_keys(addresses, tmp_path / "keys")

    def member(name: str) -> Member:
        def log(event: Event) -> None:
            givers.extend([name] * isinstance(event, EtcdHandingOver))

        identity = Identity(tmp_path / "keys", name, Rejections(ignore))
        return Member(
            *(name, addresses, disks / name, find_etcd()),
            founding=True,
            log=log,
            identity=identity,
            is_writer=lambda _: writers[-1] == name,
        )

    async def leads(site: Member) -> bool:
        return (await site._incarnation.client.role(60))[1]

    async def write_until_led(site: Member) -> None:
        while not site._status.leads:
            assert await awaited(EtcdRecords(site).commit({}, {str(next(keys)): b""}))

    async def scenario() -> None:
        sites = {name: member(name) for name in "abc"}
        async with AsyncExitStack() as stack:
            for site in sites.values():
                await stack.enter_async_context(running(site))
            while not all(site.replica for site in sites.values()):
                await asyncio.sleep(0.02)
            for _ in range(3):
                writers.append(min([name for name, site in sites.items() if not await leads(site)]))
                while sites[writers[-1]]._status.leads:
                    await asyncio.sleep(0.02)
                await asyncio.gather(*(write_until_led(sites[writers[-1]]) for _ in range(8)))

    asyncio.run(scenario())
    assert len(givers) >= 3
