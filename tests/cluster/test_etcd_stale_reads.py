"""A paused etcd leader must not answer a read from before a write that its successor has acknowledged.

etcd from 3.4.20 to 3.4.41, and from 3.5.0 to 3.5.27, repeats a slow ReadIndex under the same id. A late answer to the
first heartbeat then confirms a newer read too (etcd's issue 20418).
"""

import asyncio
import random
import signal
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.runtime.etcd.address import MemberAddress
from tests.cluster.etcd_site import Setup
from tests.cluster.etcd_sites import Sites, wait_until

LINE_S = 0.04
PAUSES = 30


class SitesOnLines(Sites):
    """Three sites whose etcd members reach each other through relays, which only delay bytes."""

    def __init__(self, root: Path) -> None:
        super().__init__(root, 3, value_bytes=100, write_gap_s=0.15, readers=2)
        self.held: dict[tuple[str, str], tuple[float, float]] = {}
        """By sender and receiver: what arrives after the first number is late by the second."""
        self._setup = msgspec.json.decode((root / "setup.json").read_bytes(), type=Setup)
        self._loop, self._relays = asyncio.new_event_loop(), set()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def start(self, names: Iterable[str], *arguments: str) -> None:
        for name in names:
            view = [member if member.name == name else self._relayed(name, member) for member in self.members]
            (self.root / "setup.json").write_bytes(msgspec.json.encode(replace(self._setup, members=view)))
            super().start(name, *arguments)
            wait_until((self.root / name).exists, "the site to read its setup")

    def _relayed(self, caller: str, member: MemberAddress) -> MemberAddress:
        async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._relays.add(asyncio.current_task())
            with suppress(OSError):
                back, onward = await asyncio.open_connection(member.host, member.peer_port)
                there, home = (caller, member.name), (member.name, caller)
                await asyncio.gather(self._carry(reader, onward, there), self._carry(back, writer, home))
            writer.close()

        server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(relay, member.host, 0), self._loop
        ).result()
        return replace(member, peer_port=server.sockets[0].getsockname()[1])

    async def _carry(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, line: tuple[str, str]
    ) -> None:
        under_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def take() -> None:
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    under_way.put_nowait((time.monotonic(), data))
            under_way.put_nowait((time.monotonic(), b""))

        def delay_s(sent_s: float) -> float:
            since_s, late_s = self.held.get(line, (0, LINE_S))
            return late_s if sent_s + LINE_S >= since_s else LINE_S

        self._relays.add(asyncio.create_task(take()))
        with suppress(OSError):
            while True:
                sent_s, data = await under_way.get()
                while time.monotonic() < sent_s + delay_s(sent_s):
                    await asyncio.sleep(0.003)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()


def test_a_paused_etcd_leader_gives_no_stale_read_though_its_peers_answers_come_late(tmp_path: Path) -> None:
    with SitesOnLines(tmp_path) as sites:
        for _ in range(PAUSES):
            sites.wait_for_writes(sites.names, 2)
            leader = sites.leader(sites.names)
            others = random.sample(sorted(set(sites.names) - {leader}), 2)
            time.sleep(random.uniform(0, 0.1))
            sites.signal(leader, signal.SIGSTOP)
            paused_s = time.monotonic()
            sites.held = {(other, leader): (paused_s, float("inf")) for other in others}
            sites.wait_for_writes(others[0], 1)
            sites.signal(leader, signal.SIGCONT)
            late_s = time.monotonic() - paused_s + 0.05
            sites.held = {
                (others[0], leader): (paused_s, late_s),
                (others[1], leader): (paused_s, late_s + 0.58),
            }
            time.sleep(1.2)
            sites.held = {}
        sites.check()
