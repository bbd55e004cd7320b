"""A control site with nothing but its etcd member and clients that write and read without end.

Run as `python -m tests.cluster.etcd_site FOLDER NAME [founding]`. What its clients were told goes to a
journal outside its disk, with times from the host's monotonic clock. On SIGUSR1 it also lists all its records there,
and on SIGUSR2 it accepts a loss of the records. While FOLDER/unreadable exists, it cannot read its own disk.
While FOLDER/NAME.narrow exists, it can send nothing large to another site.
FOLDER/NAME.filtered does the same only on Raft's ports.
"""

import asyncio
import errno
import itertools
import json
import mmap
import os
import signal
import sys
import time
from collections.abc import Container
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakSet

import msgspec
import uvloop

from overfly.model.errors import Unavailable
from overfly.model.events.event import Event
from overfly.model.future import Future
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.links import _Pipe
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.records import EtcdRecords
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections

T = TypeVar("T")


class Setup(msgspec.Struct):
    members: list[MemberAddress]
    binary: str
    value_bytes: int
    write_gap_s: float
    readers: int
    writers: int
    jobs: int


async def outcome(future: Future[T]) -> T:
    done = asyncio.Event()
    future.when_done(done.set)
    await done.wait()
    return future.result()


def fail_reads(folder: Path, switch: Path) -> None:
    plain = Path.open

    def open_or_fail(path: Path, mode: str = "r", *more: Any, **named: Any) -> Any:
        if mode == "rb" and path.is_relative_to(folder) and switch.exists():
            raise OSError(errno.EIO, "Input/output error")
        return plain(path, mode, *more, **named)

    Path.open = open_or_fail


def lose_large_packets(switch: Path, ports: Container[int] = range(1 << 16)) -> None:
    """As with TCP, nothing arrives after the first packet that is lost, though the connection stays open."""
    plain, stuck = asyncio.StreamWriter.write, WeakSet[asyncio.StreamWriter]()

    def write_or_lose(writer: asyncio.StreamWriter, data: bytes) -> None:
        if len(data) > 1400 and writer.get_extra_info("ssl_object") and switch.exists():
            ends = filter(None, map(writer.get_extra_info, ("sockname", "peername")))
            if any(end[1] in ports for end in ends):
                stuck.add(writer)
        if writer not in stuck:
            plain(writer, data)

    asyncio.StreamWriter.write = write_or_lose


def filter_tunnels(switch: Path) -> None:
    """Raft's own traffic passes through no `StreamWriter`."""
    plain, stuck = _Pipe.data_received, WeakSet[_Pipe]()

    def pass_or_lose(pipe: _Pipe, data: bytes) -> None:
        if len(data) > 1400 and pipe._other.get_extra_info("ssl_object") and switch.exists():
            stuck.add(pipe)
        if pipe not in stuck:
            plain(pipe, data)

    _Pipe.data_received = pass_or_lose


async def main(root: Path, name: str, founding: bool) -> None:
    fail_reads(root / name, root / "unreadable")
    lose_large_packets(root / f"{name}.narrow")
    asked = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, asked.set)
    setup = msgspec.json.decode((root / "setup.json").read_bytes(), type=Setup)
    lose_large_packets(root / f"{name}.filtered", {member.peer_port for member in setup.members})
    filter_tunnels(root / f"{name}.filtered")
    index = {member.name: i for i, member in enumerate(setup.members)}
    with (root / "sides").open("r+b") as file:
        sides = mmap.mmap(file.fileno(), 0)
    journal = os.open(root / f"{name}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def note(event: str, **fields: object) -> None:
        os.write(journal, f"\n{json.dumps({'t': time.monotonic(), 'event': event, **fields})}\n".encode())

    def log(logged: Event) -> None:
        event, fields = logged.line()
        note(event, **fields)

    def cut(a: str, b: str) -> bool:
        return sides[index[a]] != sides[index[b]]

    identity, binary = Identity(root / "keys", name, Rejections(log)), Path(setup.binary)
    member = Member(
        name, setup.members, root / name, binary, founding=founding, log=log, identity=identity, cut=cut
    )
    records = EtcdRecords(member)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, member.accept_loss)

    counts = itertools.count()

    async def write() -> None:
        for count in counts:
            key, sent = f"w/{name}/{os.getpid()}/{count}", time.monotonic()
            put = {key: b"", "last": b"", f"bulk/{name}/{count % 20}": os.urandom(setup.value_bytes)}
            with suppress(Unavailable):
                note("wrote", key=key, sent=sent, revision=await outcome(records.commit({key: 0}, put)))
            await asyncio.sleep(setup.write_gap_s)

    async def read() -> None:
        while True:
            sent = time.monotonic()
            with suppress(Unavailable):
                entry = await outcome(records.get("last"))
                note("read", sent=sent, revision=entry.revision if entry else 0)
            await asyncio.sleep(0.02)

    async def deliver_jobs() -> None:
        """Records that are written once, at the very start, and then only lie there."""
        jobs = {f"job/port-{i}": b"delivered" for i in range(setup.jobs if founding else 0)}
        while jobs:
            with suppress(Unavailable):
                await outcome(records.commit(dict.fromkeys(jobs, 0), jobs))
                return

    async def list_on_request() -> None:
        while await asked.wait():
            with suppress(Unavailable):
                entries = [
                    entry for prefix in ("job/", "w/") for entry in await outcome(records.changed(prefix, 0))
                ]
                asked.clear()
                note("listed", records={e.key: (e.revision, e.value.decode("latin-1")) for e in entries})

    await asyncio.gather(
        member.run(),
        deliver_jobs(),
        list_on_request(),
        *(write() for _ in range(setup.writers)),
        *(read() for _ in range(setup.readers)),
    )


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), sys.argv[2], "founding" in sys.argv[3:]))
