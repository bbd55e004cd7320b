"""A station syncs the events of one turn together, and says nothing before that."""

import asyncio
import os
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

from overfly.model.events.data import Released, Stored
from overfly.model.events.jobs import Admitted
from overfly.model.identity import FIRST_ERA
from overfly.runs.events import EventLog
from overfly.runtime.node import ports

STOOD_IN_FOR = (
    *("MissionClock", "LinkFaults", "SqliteDisk", "upgrade_disk", "Identity", "maker_keys", "Addresses"),
    *("TrueOrbits", "NoticeFile", "Radio", "OnBoardComputer", "Terrestrial", "message_bytes", "Witness"),
    *("RoomGauge", "_give_back_large_blocks"),
)


@pytest.fixture
def done(monkeypatch: pytest.MonkeyPatch) -> list[object]:
    """The syncs and the messages, in their order."""
    deeds = list[object]()
    monkeypatch.setattr(os, "fdatasync", lambda _: deeds.append("sync"))
    return deeds


@pytest.fixture
def host(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, done: list[object]
) -> Iterator[ports.StationProcessHost]:
    for name in STOOD_IN_FOR:
        monkeypatch.setattr(ports, name, MagicMock(), raising=False)
    deployment, log = MagicMock(), EventLog(tmp_path / "north.jsonl", synced=True)
    deployment.folders.open_events.return_value, deployment.folders.record = log, None
    station = ports.StationProcessHost(deployment, "north", Mock(), Mock())
    station.clock.now.return_value = 0.0
    station.network.tell = station.radio.transmit = lambda _, message: done.append(message)
    yield station
    log.close()


def test_the_events_of_a_turn_share_one_sync_which_its_messages_wait_for(
    host: ports.StationProcessHost, done: list[object]
) -> None:
    async def turn() -> None:
        host.tell("south", b"before")
        for key in (b"a", b"b"):
            host.log(Admitted(key.decode(), "routine", "", 0.0, FIRST_ERA))
            host.tell("south", key)
        await asyncio.sleep(0)

    asyncio.run(turn())
    assert done == [b"before", "sync", b"a", b"b"]


def test_no_bundle_leaves_and_no_piece_is_deleted_before_the_sync(
    host: ports.StationProcessHost, done: list[object]
) -> None:
    async def turn() -> None:
        host.log(Stored("a", "cap", 1, 0.0, 1.0))
        host.transmit("s-001", bundle := Mock())
        host.log(Released("a", "cap", 1, 0.0, 1.0))
        assert done == ["sync", bundle, "sync"]

    asyncio.run(turn())
