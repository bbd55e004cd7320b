"""What a station's memory of the job records proves, and what it cannot."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from overfly.aio.rpc import Channel, Streams
from overfly.dtn.signatures import Signer, satellite_key
from overfly.model.messaging.messages import (
    Poll,
    Telemetry,
)
from overfly.runtime.etcd import rules
from overfly.runtime.etcd.lineage import MAX_ENDS, Lineage, Mark
from overfly.runtime.etcd.witnesses import SatelliteWitness, Witness, Witnesses, _Held, _Swap
from tests.runtime.etcd.test_rules import NEW, idle


@pytest.mark.parametrize(
    ("mark", "lacks"),
    [
        ((9, 99), False),
        ((10, 50), False),
        ((10, 51), True),
        ((15, 1), True),
        ((20, 70), False),
        ((20, 71), True),
        ((21, 1), True),
    ],
)
def test_a_copy_lacks_a_mark_beyond_where_it_left_that_generation(mark: tuple[int, int], lacks: bool) -> None:
    assert Lineage(since=10).after(Mark(10, 50)).lacks(Mark(*mark), Mark(20, 70)) == lacks


def test_a_lineage_that_forgets_its_oldest_generations_lacks_none_of_them() -> None:
    lineage, ends = Lineage(), [Mark(generation, generation) for generation in range(3 * MAX_ENDS)]
    for end in ends[:-1]:
        lineage = lineage.after(end)
    assert len(lineage.ends) == MAX_ENDS and not any(lineage.lacks(end, ends[-1]) for end in ends)


def test_the_records_are_lost_only_if_the_newest_log_lacks_a_mark() -> None:
    lacks = frozenset([Mark(7, 60)])
    behind = replace(idle(2, 4), lacks=lacks)
    assert not rules.is_lost({"a": idle(2, 5), "b": behind, "c": behind}, 3)
    assert rules.is_lost({"a": replace(idle(2, 5), lacks=lacks), "b": behind, "c": behind}, 3)
    assert rules.is_lost({"a": NEW, "b": NEW, "c": replace(NEW, lacks=lacks)}, 3)
    assert rules.new_generation({"a": behind}, unix_s=0) == 8


async def leave(mark: Mark, witness: Witness) -> set[Mark]:
    """Leave `mark` with a station as a site does, and return the marks that the site then knows of."""

    async def call(_: str) -> Streams:
        ours, theirs = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        tasks.append(asyncio.create_task(witness.answer("site", theirs, lambda: False)))
        return ours

    witnesses = Witnesses(b"key", ["station"], ["station"], call)
    tasks = [asyncio.create_task(witnesses.run(lambda: mark))]
    while mark not in witnesses.marks.values():
        await asyncio.sleep(0.01)
    return set(witnesses.marks.values())


def test_a_station_cannot_show_a_mark_that_it_was_not_given(tmp_path: Path) -> None:
    asyncio.run(leave(Mark(7, 60), Witness(tmp_path, ["site"])))
    sealed = Witness(tmp_path, ["site"]).held

    def shown(held: bytes, key: bytes = b"key") -> Mark | None:
        return Witnesses(key, [], [], asyncio.open_connection).hear(held)

    assert shown(sealed) == Mark(7, 60)
    flipped = [sealed[:at] + bytes([sealed[at] ^ 1]) + sealed[at + 1 :] for at in range(len(sealed))]
    assert {*map(shown, [*flipped, sealed[:-1], b""]), shown(sealed, b"another fleet's")} == {None}


def test_a_satellite_answers_sites_on_old_disks_with_what_they_told_it_before(tmp_path: Path) -> None:
    def signer(witness: Witness | SatelliteWitness) -> Signer:
        on_ground = isinstance(witness, Witness)
        key = b"ground" if on_ground else satellite_key(b"ground", "a-001")
        return Signer(
            SimpleNamespace(signing_key=key, witness=witness, now=lambda: 0.0, disk=None), on_ground=on_ground
        )

    for mark in (Mark(7, 60), Mark(8, 50)):
        station = Witness(tmp_path / "erased", ["site"])
        asyncio.run(leave(mark, station))
        station.note_commit(station.held)
        restarted = signer(SatelliteWitness(tmp_path))
        assert restarted.open_telecommand(signer(station).sign("a-001", Poll()))
    assert signer(station).open_telemetry(restarted.sign("a-001", Telemetry("a-001", 0, 0, (), ())))
    assert Mark(7, 60) in asyncio.run(leave(Mark(8, 51), station))


def calling(answer: Callable[[Streams], Awaitable[None]]) -> Callable[[str], Awaitable[Streams]]:
    tasks = []

    async def call(_: str) -> Streams:
        ours, theirs = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        tasks.append(asyncio.ensure_future(answer(theirs)))
        return ours

    return call


@pytest.mark.parametrize(("held", "relayed"), [(b"", [b""] * 5000), (bytes(5000), [])], ids=["many", "long"])
def test_a_site_hangs_up_on_a_station_that_shows_too_much(held: bytes, relayed: list[bytes]) -> None:
    async def scenario() -> None:
        next_request = asyncio.Future[object]()

        async def lie(streams: Streams) -> None:
            channel = Channel[object](streams, list)
            await channel.receive()
            channel.send(["_Held", held, relayed])
            next_request.set_result(await channel.receive())

        running = asyncio.create_task(Witnesses(b"key", ["liar"], [], calling(lie)).run(lambda: Mark(7, 60)))
        assert await next_request is None and not running.done()

    asyncio.run(scenario())


def test_what_many_satellites_have_shown_all_reaches_a_site(tmp_path: Path) -> None:
    station = Witness(tmp_path, ["site"])
    witnesses = Witnesses(b"key", ["station"], [], calling(lambda s: station.answer("site", s, bool)))
    for number in range(200):
        station.hear(f"a-{number}", witnesses.seal(Mark(number, 1)) + witnesses.seal(Mark(number, 2)))

    async def scenario() -> None:
        running = asyncio.create_task(witnesses.run(lambda: None))
        while Mark(199, 2) not in witnesses.marks.values() and not running.done():
            await asyncio.sleep(0.01)

    asyncio.run(scenario())
    assert set(witnesses.marks.values()) == {Mark(number, 2) for number in range(200)}


def test_a_site_waits_for_the_stations_from_when_it_could_recover(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr("overfly.runtime.etcd.witnesses.time", SimpleNamespace(monotonic=lambda: clock.now_s))
    witnesses, had_time = Witnesses(b"key", ["s"], ["s"], asyncio.open_connection), []
    for clock.now_s in (600, 602, 604):
        had_time.append(witnesses.have_had_time())
    assert had_time == [False, False, True]


@pytest.mark.parametrize(("offered", "is_taken"), [((5, 11), True), ((5, 9), False), ((6, 11), False)])
def test_a_mark_that_no_site_has_read_gives_way_only_to_a_higher_one_of_its_generation(
    offered: tuple[int, int], is_taken: bool
) -> None:
    seal = Witnesses(b"key", [], [], None).seal
    assert _Swap(new=seal(Mark(*offered))).replaces(seal(Mark(5, 10))) == is_taken


def test_a_mark_that_cannot_be_verified_shows_that_the_fleet_has_served(tmp_path: Path) -> None:
    """Its sites are back on the folders that a restore wrote, and the first token is new."""
    asyncio.run(leave(Mark(7, 60), station := Witness(tmp_path, ["site"])))
    witnesses = Witnesses(
        b"new key", ["s"], ["s"], calling(lambda streams: station.answer("site", streams, bool))
    )

    async def hear() -> None:
        asking = asyncio.create_task(witnesses.run(lambda: None))
        while witnesses.are_unheard:
            await asyncio.sleep(0.01)
        asking.cancel()

    asyncio.run(hear())
    assert witnesses.expect_a_mark and not witnesses.have_vouched


def site_that_has_heard_old_marks(tmp_path: Path, revisions: tuple[int, ...]) -> Witnesses:
    """Its records have got to revision 60. Each of three stations shows one of `revisions`, under a replaced key."""

    async def call(station: str) -> Streams:
        ours, theirs = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        witness = Witness(tmp_path, ["site"])
        witness.held = Witnesses(b"old", [], [], call).seal(Mark(7, revisions[int(station)]))
        tasks.append(asyncio.create_task(witness.answer("site", theirs, lambda: False)))
        return ours

    async def ask_all() -> None:
        tasks.append(asyncio.create_task(site.run(lambda: None)))
        while site._unheard:
            await asyncio.sleep(0.01)

    site, tasks = Witnesses(b"new", "012", "012", call), list[asyncio.Task[None]]()
    site.last_key, site.has = b"old", lambda mark: mark <= Mark(7, 60)
    asyncio.run(ask_all())
    return site


@pytest.mark.parametrize(("revisions", "may_start"), [((60, 60, 60), True), ((60, 60, 99), False)])
def test_marks_under_a_replaced_key_keep_sites_waiting_if_any_station_has_a_later_one(
    tmp_path: Path, revisions: tuple[int, ...], may_start: bool
) -> None:
    site = site_that_has_heard_old_marks(tmp_path, revisions)
    assert (site.have_vouched, site.marks) == (may_start, {7: Mark(7, 60)})


def test_a_new_mark_sets_out_while_the_answer_to_the_last_is_on_its_way(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for name in ("BEAT_WALL_S", "CALL_WALL_S"):
        monkeypatch.setattr(f"overfly.runtime.etcd.witnesses.{name}", 3600)

    async def scenario() -> None:
        ours, theirs = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        station, marks = Channel[_Swap](theirs, _Swap), [Mark(7, 1)]
        witnesses = Witnesses(b"key", ["s"], ["s"], lambda _: asyncio.sleep(0, ours))
        running = asyncio.create_task(witnesses.run(lambda: marks[-1]))
        station.send(_Held((await station.receive()).new, ()))
        while not witnesses.are_in_touch:
            await asyncio.sleep(0.01)
        waits, swaps = [], []
        for revision in (2, 3):
            marks.append(Mark(7, revision))
            waits.append(asyncio.create_task(witnesses.leave(marks[-1])))
            swaps.append(await station.receive())
        for number, swap in enumerate(swaps):
            assert not any(wait.done() for wait in waits[number:])
            station.send(_Held(swap.new, ()))
            await waits[number]
        running.cancel()
        station.close()

    asyncio.run(asyncio.wait_for(scenario(), 60))


@pytest.mark.parametrize(("is_writer", "generations", "asks"), [(True, 1, 12), (False, 1, 4), (False, 2, 5)])
def test_only_the_writers_site_brings_a_station_each_new_mark_at_every_beat(
    monkeypatch: pytest.MonkeyPatch, is_writer: bool, generations: int, asks: int
) -> None:
    """Any other does so at every fourth, and at once for a generation that is new to it."""
    monkeypatch.setattr("overfly.runtime.etcd.witnesses.BEAT_WALL_S", 0)
    witnesses = Witnesses(b"key", ["s"], ["s"], Mock())
    due = witnesses._due["s"] = Mock()
    marks = [Mark(1 + (generations > 1 and beat > 5), beat) for beat in range(1, 13)]
    with pytest.raises(IndexError):
        asyncio.run(witnesses._beat(lambda: marks.pop(0), lambda: is_writer))
    assert due.set.call_count == asks
