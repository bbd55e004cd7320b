"""Sends one output over one contact, between two processes with Overfly's own radio, custody, store and disk.

The time runs from the start of the contact to the last custody signal, so every piece is durable by then. The receiver
is then read back. The link's rate is all but unlimited, unless `--mbps` says.
"""

import argparse
import asyncio
import math
import multiprocessing
import os
import socket
import tempfile
import time
from collections import Counter
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple, cast

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.harness import print_table
from overfly.contacts.plan import ContactPlan
from overfly.dtn.agent import Agent
from overfly.dtn.proofs import Maker, Sums, Warrantor
from overfly.model.events.event import Event
from overfly.model.events.failures import Failure
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Settings
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import Bundle, CustodySignal, Piece, SourceRoute
from overfly.model.ports import SPOOLS, Host, Room
from overfly.runtime.clock import MissionClock
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.ports import store_deadline_s
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.radio.radio import Radio
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import issue_credentials
from tests.dtn.samples import FLEET, A, B
from tests.runtime.radio.bench import Windows

_OPENS_S, _CLOSES_S = 0.5, 3000.0
_WARRANTOR = Warrantor(bytes(32), bytes(32))


class Trial(NamedTuple):
    folder: Path
    count: int
    piece_mb: float
    mbps: float
    tls: bool


class Used(NamedTuple):
    """What one end has taken."""

    wall_s: float
    cpu_s: float
    peak_mb: float
    stall_ms: float
    """The longest that its loop did not turn."""
    failures: dict[str, int]


class _OneContact(Windows):
    def __init__(self, mbps: float) -> None:
        super().__init__((_OPENS_S, _CLOSES_S))
        self._mbps = mbps

    def of(self, node: str, start_s: float, end_s: float) -> list[Contact]:
        return [replace(contact, out_mbps=self._mbps) for contact in super().of(node, start_s, end_s)]


class _Host:
    speed, frozen_s, signing_key = 1.0, 0.0, None

    def __init__(self, trial: Trial, name: str, addresses: dict[str, tuple[str, int]]) -> None:
        self.fleet = fleet = replace(FLEET, settings=Settings(byte_scale=1, piece_mb=trial.piece_mb))
        self.name, self.clock = name, MissionClock.open(trial.folder / "clock")
        self.disk = SqliteDisk(trial.folder / name)
        self.now, self.at, self.reject = self.clock.now, self.clock.at, Rejections(self.log)
        self.maker_keys, self.failures = _WARRANTOR.keys_for(name), Counter[str]()
        self.radio = Radio(
            fleet,
            lambda: fleet,
            name,
            _OneContact(trial.mbps),
            self.clock,
            LinkFaults(trial.folder / "faults", fleet),
            addresses,
            self.log,
            trial.folder / f"{name}.meter",
            Identity(trial.folder / "credentials", name, self.reject),
            None if trial.tls else b"key",
        )
        self.transmit = self.radio.transmit

    def log(self, event: Event) -> None:
        if isinstance(event, Failure):
            self.failures[str(event.line()[1]["kind"])] += 1

    def room(self) -> Room:
        return Room(math.inf, math.inf)

    def store_deadline_s(self, closes_s: float) -> float:
        return store_deadline_s(self.clock, closes_s)


class _Node(Agent):
    def __init__(self, host: _Host, count: int) -> None:
        super().__init__(cast(Host, host), host.fleet, ContactPlan(host.fleet))
        self.is_up, self.is_done, self._left = asyncio.Event(), asyncio.Event(), count

    def make(self, trial: Trial) -> None:
        output, data = Output("job", "capture", 1), bytearray(os.urandom(int(1e6 * trial.piece_mb)))
        sums = {}
        for index in range(trial.count):
            data[:8] = index.to_bytes(8)
            self.host.disk.put(SPOOLS, str(index), b"", part := bytes(data))
            sums[str(index)] = Sums.of(part)
        maker = Maker(self.host.maker_keys, (output,), _WARRANTOR.warrant(A, (output,)))
        label = Piece(output, 0, trial.count, trial.count * trial.piece_mb, {"capture": 1}, 0, 1e5)
        self.store.add_spools(dict(zip(sums, maker.sign(label, list(sums.values())), strict=True)))

    def link_up(self, contact: Contact) -> None:
        super().link_up(contact)
        self.began = time.perf_counter(), time.process_time()
        self.is_up.set()
        if self.host.name == A:
            route = SourceRoute(A, B, (Hop(B, _OPENS_S, _OPENS_S, _CLOSES_S),), _CLOSES_S, 0.0)
            self.custody.send((held, route) for held in self.store.everything())

    def receive(self, peer: str, bundle: Bundle) -> None:
        super().receive(peer, bundle)
        if isinstance(bundle, CustodySignal):
            self._count(len(bundle.accepted), is_refused=bool(bundle.refused))

    def arrived(self, _: object) -> None:
        self._count(1, is_refused=False)

    def _count(self, pieces: int, *, is_refused: bool) -> None:
        self._left -= pieces
        if is_refused or not self._left:
            self.is_done.set()

    def make_room(self, job: str, size_mb: float) -> bool:
        return True

    def _ignore(self, _: object) -> None:
        pass

    read_control_bundle = report_missed_contact = corrupted = _ignore  # type: ignore[assignment]


async def _play(trial: Trial, name: str, addresses: dict[str, tuple[str, int]], parent: Connection) -> None:
    host = _Host(trial, name, addresses)
    node = _Node(host, trial.count)
    if name == A:
        node.make(trial)
        host.clock.run()
    await host.radio.start(node)
    await node.is_up.wait()
    stall_s, peak_bytes, process = 0.0, 0, psutil.Process()
    while not node.is_done.is_set():
        due_s = time.perf_counter() + 0.005
        await asyncio.sleep(0.005)
        stall_s, peak_bytes = (
            max(stall_s, time.perf_counter() - due_s),
            max(peak_bytes, process.memory_info().rss),
        )
    spent = time.perf_counter() - node.began[0], time.process_time() - node.began[1]
    await asyncio.sleep(0.2)
    assert sum(node.store.read(held) is not None for held in node.store.everything()) == trial.count
    parent.send(Used(*spent, peak_bytes / 1e6, 1e3 * stall_s, dict(host.failures)))
    await asyncio.Event().wait()


def play(trial: Trial) -> tuple[Used, Used]:
    """Return what the sender and the receiver have taken."""
    issue_credentials(FLEET, dict.fromkeys((A, B), "127.0.0.1"), trial.folder / "credentials", b"secret")
    MissionClock.create(trial.folder / "clock", 1, 0)
    LinkFaults(trial.folder / "faults", FLEET)
    addresses, ends, forks = {}, [], multiprocessing.get_context("fork")
    for name in (A, B):
        with socket.create_server(("127.0.0.1", 0)) as free:
            addresses[name] = free.getsockname()
    try:
        for name in (A, B):
            ours, theirs = forks.Pipe()
            process = forks.Process(
                target=lambda *it: uvloop.run(_play(*it)), args=(trial, name, addresses, theirs)
            )
            process.start()
            theirs.close()
            ends.append((process, ours))
        return ends[0][1].recv(), ends[1][1].recv()
    finally:
        for process, _ in ends:
            process.kill()
            process.join()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--size-mb", type=float, default=2000, help="default: 2000")
    parser.add_argument("--piece-mb", type=float, default=4, help="default: 4")
    parser.add_argument("--mbps", type=float, default=1e6, help="the link's rate; default: 1,000,000")
    parser.add_argument("--plain", action="store_true", help="do without TLS, as a fleet on loopback does")
    parser.add_argument("--runs", type=int, default=3, help="default: 3")


def run(args: argparse.Namespace) -> bool:
    count, rows = math.ceil(args.size_mb / args.piece_mb), []
    size_gb = count * args.piece_mb / 1e3
    for number in range(args.runs):
        with tempfile.TemporaryDirectory() as folder:
            ends = play(Trial(Path(folder), count, args.piece_mb, args.mbps, not args.plain))
        rate = f"{8 * size_gb / ends[0].wall_s:.2f}"
        for name, end in zip(("sender", "receiver"), ends, strict=True):
            rows.append((f"{number + 1}: {name}", rate, end.cpu_s / size_gb, *end[2:4], end.failures or ""))
    print_table(("run", "Gbit/s", "CPU s/GB", "peak MB", "longest stall, ms", "failures"), rows)
    return True
