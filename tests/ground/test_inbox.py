import asyncio
import time
from collections.abc import Callable

import pytest

from overfly.ground.network import inbox
from overfly.ground.network import messages as msg
from overfly.model import shares


def open_inbox(handled: list[msg.Message], now: Callable[[], float]) -> inbox.Inbox:
    queues = shares.Shares(time.monotonic, asyncio.get_running_loop().call_soon)
    return inbox.Inbox(lambda _, encoded: msg.decode(encoded), handled.append, now, queues)


def test_a_flood_of_telemetry_delays_neither_heartbeats_nor_confirmations(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(shares, "TURN_WALL_S", 0)  # One report a turn.
    flood = [msg.Downlinked(bytes([number])) for number in range(10)]
    beat, report = msg.Heartbeat("troll", 0, 0), msg.StationReport("troll", "a", 0, ())

    async def scenario() -> None:
        handled: list[msg.Message] = []
        now_s = 0.0
        box = open_inbox(handled, lambda: now_s)
        for message in flood:
            box.hear("troll", msg.encode(message))
        await asyncio.sleep(0)
        now_s = 30
        box.hear("troll", msg.encode(report))
        box.hear("troll", msg.encode(beat))
        assert box.backlog_s == 30
        for _ in range(12):
            await asyncio.sleep(0)
        assert handled == [flood[0], beat, report, *flood[1:]]
        assert box.backlog_s == 0

    asyncio.run(scenario())


def test_a_report_that_is_repeated_while_it_waits_is_read_once_and_as_it_is_now() -> None:
    reports = [msg.StationReport("troll", job, at_s, ()) for at_s in range(100) for job in "ab"]

    async def scenario() -> None:
        handled: list[msg.Message] = []
        now_s = 0.0
        box = open_inbox(handled, lambda: now_s)
        for report in reports:
            now_s = report.at_s
            box.hear("troll", msg.encode(report))
        assert box.unread() == (99, 0)
        for _ in range(3):
            await asyncio.sleep(0)
        assert handled == reports[-2:]

    asyncio.run(scenario())


def test_one_senders_flood_waits_only_up_to_a_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(inbox, "WAITING_BYTES", 30_000)
    flood, other = msg.Downlinked(bytes(10_000)), msg.Downlinked(b"")

    async def scenario() -> None:
        handled: list[msg.Message] = []
        box = open_inbox(handled, lambda: 0)
        for _ in range(2):
            for sender, message in [("troll", flood)] * 10 + [("oregon", other)]:
                box.hear(sender, msg.encode(message))
            for _ in range(12):
                await asyncio.sleep(0)
        assert handled == [flood, flood, flood, other] * 2

    asyncio.run(scenario())
