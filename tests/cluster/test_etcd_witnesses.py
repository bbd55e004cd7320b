"""A site's member and the witnesses, at moments that a whole fleet meets too seldom to be tested in."""

import asyncio
import shutil
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import httpx
import pytest
from starlette.types import Receive, Scope, Send

from overfly.aio.rpc import Streams
from overfly.api.operations.loss import witnessed
from overfly.api.replies import as_json
from overfly.model.errors import Unavailable
from overfly.model.events.event import Event
from overfly.model.events.failures import RecordsLost
from overfly.model.ports import Entry
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.etcd.copies import Copies, mark_new
from overfly.runtime.etcd.exchange import StatusExchange
from overfly.runtime.etcd.lineage import Lineage, Mark
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.rules import MemberStatus, Phase
from overfly.runtime.etcd.state import Progress, Snapshot, encode_commit
from overfly.runtime.etcd.witnesses import Witness, Witnesses
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.etcd_sites import PATIENCE_S, free_addresses, issue_keys
from tests.runtime.etcd.test_witnesses import calling


def ignore(*_: object, **__: object) -> None: ...


@asynccontextmanager
async def running(member: Member) -> AsyncIterator[None]:
    task = asyncio.create_task(member.run())
    try:
        async with asyncio.timeout(PATIENCE_S):
            yield
    finally:
        member.close()
        await task


def test_a_station_knows_of_a_change_before_its_client_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.runtime.etcd.witnesses.BEAT_WALL_S", 3600)
    for patience in ("witnesses.CALL_WALL_S", "member.WITNESS_WAIT_S", "member.SILENT_WALL_S"):
        monkeypatch.setattr(f"overfly.runtime.etcd.{patience}", PATIENCE_S)
    members, station = free_addresses(1), Witness(tmp_path, ["a"])
    identity = Identity(issue_keys(members, tmp_path / "keys"), "a", Rejections(ignore))
    witnesses = Witnesses(b"key", ["s"], ["s"], calling(lambda streams: station.answer("a", streams, bool)))
    member = Member(
        "a", members, tmp_path, find_etcd(), founding=True, log=ignore, identity=identity, witnesses=witnesses
    )

    async def change(scope: Scope, receive: Receive, send: Send) -> None:
        assert member.replica
        revision = await member.replica.commit(encode_commit({}, {"job": b""}, ()), PATIENCE_S)
        await as_json(201, {"revision": revision})(scope, receive, send)

    async def scenario() -> None:
        transport = httpx.ASGITransport(witnessed(change, member.tell_witness))
        async with running(member), httpx.AsyncClient(transport=transport) as client:
            while member.replica is None:
                await asyncio.sleep(0.02)
            for _ in range(3):
                revision = (await client.post("http://site/v1/jobs")).json()["revision"]
                assert witnesses.hear(Witness(tmp_path, []).held) == Mark(0, revision)

    asyncio.run(scenario())


async def refuse(_: str) -> Streams:
    raise ConnectionRefusedError


@pytest.mark.parametrize("ends_the_wait", ["a witness", "an operator"])
def test_sound_disks_serve_again_with_all_that_they_have(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ends_the_wait: str
) -> None:
    """Until then the site sees just what it does on the old disk of the next test, so it must wait here too."""
    monkeypatch.setattr("overfly.runtime.etcd.member.PATIENCE_WALL_S", 0)
    members, station, is_up = free_addresses(1), Witness(tmp_path, ["a"]), list[bool]()
    identity = Identity(issue_keys(members, tmp_path / "keys"), "a", Rejections(ignore))
    answer = calling(lambda streams: station.answer("a", streams, bool))

    async def serve(*, restarts: bool) -> None:
        witnesses = Witnesses(b"key", ["s"], ["s"], lambda name: answer(name) if is_up else refuse(name))
        member = Member(
            "a",
            members,
            tmp_path / "disk",
            find_etcd(),
            founding=True,
            log=ignore,
            identity=identity,
            witnesses=witnesses,
        )
        async with running(member):
            while restarts and not member.is_lost():
                assert member.replica is None
                await asyncio.sleep(0.02)
            if restarts:
                assert "no plain station answers" in member.why_lost()
                is_up.append(True) if ends_the_wait == "a witness" else member.accept_loss()
            while member.replica is None:
                await asyncio.sleep(0.02)
            assert bool(member.replica.state.get("early")) == restarts
            assert member.replica.state.progress.lineage.since == 0, "no loss has been accepted"
            await member.replica.commit(encode_commit({}, {"early": b""}, ()), PATIENCE_S)

    asyncio.run(serve(restarts=False))
    asyncio.run(serve(restarts=True))


def old_disks_deny_a_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stations: Callable[[str], Witnesses | None]
) -> bool:
    """Return whether a job is unknown on a disk from before it. `stations` gives the witnesses of each start."""
    monkeypatch.setattr("overfly.runtime.etcd.witnesses.FIRST_WAIT_S", 0)
    members, disk, old = free_addresses(1), tmp_path / "disk", tmp_path / "old"
    identity = Identity(issue_keys(members, tmp_path / "keys"), "a", Rejections(ignore))

    async def denies(key: str, *, then_admit: bool) -> bool:
        witnesses = stations(key if then_admit else "old disk")
        member = Member(
            "a", members, disk, find_etcd(), founding=True, log=ignore, identity=identity, witnesses=witnesses
        )
        async with running(member):
            while member.replica is None and not member.is_lost():
                await asyncio.sleep(0.02)
            if (replica := member.replica) is None or replica.state.get(key):
                return False
            if then_admit:
                await replica.commit(encode_commit({}, {key: b""}, ()), PATIENCE_S)
                while witnesses and not witnesses.have_vouched:
                    await asyncio.sleep(0.02)
            return True

    assert asyncio.run(denies("early", then_admit=True))
    shutil.copytree(disk, old)
    assert asyncio.run(denies("late", then_admit=True))
    shutil.rmtree(disk)
    old.rename(disk)
    return asyncio.run(denies("late", then_admit=False))


def test_old_disks_deny_no_job_while_every_witness_is_silent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def stations(start: str) -> Witnesses | None:
        return Witnesses(b"key", ["s"], ["s"], refuse) if start == "old disk" else None

    assert not old_disks_deny_a_job(tmp_path, monkeypatch, stations)


@pytest.mark.parametrize("up_at", [(), ("early", "old disk")], ids=["no plain station", "it was away"])
def test_sites_that_all_have_old_disks_forget_a_job_of_which_no_witness_was_told(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, up_at: tuple[str, ...]
) -> None:
    """This is a stated limit, since every byte is just as it would be after a sound restart."""
    station = Witness(tmp_path, ["a"])
    answer = calling(lambda streams: station.answer("a", streams, bool))

    def stations(start: str) -> Witnesses | None:
        return Witnesses(b"key", ["s"], ["s"], answer) if start in up_at else None

    assert old_disks_deny_a_job(tmp_path, monkeypatch, stations)


@pytest.mark.parametrize("remedy", ["move it aside", "accept the loss"])
def test_the_newer_records_of_another_cluster_do_not_replace_those_of_most_sites(
    tmp_path: Path, remedy: str
) -> None:
    addresses, alarms = free_addresses(3), list[object]()
    keys, stranger = issue_keys(addresses, tmp_path / "keys"), addresses[0].name
    for name in (address.name for address in addresses):
        generation, key = (2000, "theirs") if name == stranger else (1000, "ours")
        progress = Progress(generation, lineage=Lineage().after(Mark(0, 1)))
        Copies(tmp_path / name, ignore).create("old", Snapshot(progress, (Entry(key, b"", 1),)))

    def log(event: Event) -> None:
        if isinstance(event, RecordsLost):
            alarms.append(event.about)

    async def served(*, accept: bool) -> list[str] | None:
        """Start all sites. Return the keys that they serve, or None if they wait for an operator in vain."""
        alarms.clear()
        async with AsyncExitStack() as stack:
            members = []
            for name in (address.name for address in addresses):
                identity = Identity(keys, name, Rejections(ignore))
                members.append(
                    Member(
                        name,
                        addresses,
                        tmp_path / name,
                        find_etcd(),
                        founding=False,
                        log=log,
                        identity=identity,
                    )
                )
                await stack.enter_async_context(running(members[-1]))
            while not (replica := members[0].replica):
                if alarms and not accept:
                    return None
                if members[0].is_lost() and accept:
                    members[0].accept_loss()
                await asyncio.sleep(0.02)
            return [key for key in ("ours", "theirs") if replica.state.get(key)]

    assert asyncio.run(served(accept=False)) is None
    assert alarms[0] == [stranger]
    if remedy == "move it aside":
        (tmp_path / stranger).rename(tmp_path / "aside")
    assert asyncio.run(served(accept=remedy == "accept the loss")) == ["ours"]


def test_a_site_that_wakes_to_a_new_generation_raises_no_alarm(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It still takes the others for idle when a station shows it a mark of the records that they have recovered."""
    monkeypatch.setattr("overfly.runtime.etcd.exchange.SAMPLE_WALL_S", 3600)
    monkeypatch.setattr("overfly.runtime.etcd.exchange.CALL_WALL_S", PATIENCE_S)
    members, events = free_addresses(3), list[str]()
    keys, witnesses = (
        issue_keys(members, tmp_path / "keys"),
        Witnesses(b"key", [], [], calling(asyncio.sleep)),
    )
    identities = {me.name: Identity(keys, me.name, Rejections(ignore)) for me in members}
    statuses = {name: MemberStatus(Phase.IDLE, name, new=True) for name in "bc"}
    others = [
        StatusExchange(
            me,
            members[:1],
            lambda _, me=me: statuses[me.name],
            asyncio.sleep,
            lambda _: False,
            identities[me.name],
            ignore,
        )
        for me in members[1:]
    ]
    mark_new(tmp_path / "a")
    member = Member(
        "a",
        members,
        tmp_path / "a",
        find_etcd(),
        founding=False,
        log=lambda event: events.append(event.line()[0]),
        identity=identities["a"],
        witnesses=witnesses,
    )

    async def scenario() -> None:
        tasks = [asyncio.create_task(other.run()) for other in others]
        for _ in range(3):  # Until they listen.
            await asyncio.sleep(0)
        async with running(member):
            while "etcd_idle" not in events or "comparing" not in why_no_loss_is_accepted(member):
                await asyncio.sleep(0.02)
            statuses.update({name: MemberStatus(Phase.VOTING, name, quorate=True) for name in "bc"})
            witnesses.hear(witnesses.seal(Mark(5, 1)))
            while "failure" not in events and member.is_lost():
                await asyncio.sleep(0.02)
        for task in tasks:
            task.cancel()

    asyncio.run(scenario())
    assert "failure" not in events


def why_no_loss_is_accepted(member: Member) -> str:
    with pytest.raises(Unavailable) as refusal:
        member.accept_loss()
    return str(refusal.value)
