"""Control sites as real processes under load, the faults to put them through, and the check of the result."""

import asyncio
import bisect
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self

import msgspec
import psutil
from msgspec.structs import replace

from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.binary import find_etcd
from overfly.security.trust import issue_credentials
from tests.cluster.etcd_site import Setup
from tests.fleets import small

PATIENCE_S = 120


def free_addresses(count: int) -> list[MemberAddress]:
    """Each on a loopback address of its own, where nothing takes its ports while it is down."""
    addresses = []
    for name in "abcde"[:count]:
        host = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.{random.randint(2, 250)}"
        probes = [socket.create_server((host, 0)) for _ in range(2)]
        addresses.append(MemberAddress(name, host, *(probe.getsockname()[1] for probe in probes)))
        for probe in probes:
            probe.close()
    return addresses


def issue_keys(members: list[MemberAddress], folder: Path) -> Path:
    stations = tuple(replace(small().stations[0], name=member.name, control=True) for member in members)
    issue_credentials(
        replace(small(), stations=stations), {m.name: m.host for m in members}, folder, b"secret"
    )
    return folder


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline_s = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline_s, f"waited in vain for {what}"
        time.sleep(0.02)


class Sites:
    """Sites are named a to e, so a string names several."""

    def __init__(
        self,
        root: Path,
        count: int,
        value_bytes: int = 2000,
        write_gap_s: float = 0.02,
        readers: int = 1,
        writers: int = 1,
        jobs: int = 0,
    ) -> None:
        self.root, self.members = root, free_addresses(count)
        self.names = "".join(member.name for member in self.members)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._events: dict[str, list[dict[str, Any]]] = {name: [] for name in self.names}
        self._read_to = dict.fromkeys(self.names, 0)
        setup = Setup(self.members, str(find_etcd()), value_bytes, write_gap_s, readers, writers, jobs)
        issue_keys(self.members, root / "keys")
        (root / "setup.json").write_bytes(msgspec.json.encode(setup))
        (root / "sides").write_bytes(bytes(count))
        for name in self.names:
            (root / f"{name}.jsonl").touch()

    def __enter__(self) -> Self:
        self.start(self.names, "founding")
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(list(self.processes))
        for folder in self.root.iterdir():
            if folder.is_dir():
                shutil.rmtree(folder)

    def start(self, names: Iterable[str], *arguments: str) -> None:
        for name in names:
            command = [sys.executable, "-m", "tests.cluster.etcd_site", str(self.root), name, *arguments]
            self.processes[name] = subprocess.Popen(command, cwd=Path(__file__).parents[2], process_group=0)

    def account(self) -> str:
        """Return what each site has done so far, for the message of a wait that has failed."""
        lines = []
        for name in self.names:
            events = [
                json.loads(line)
                for line in (self.root / f"{name}.jsonl").read_text().split("\n")[:-1]
                if line
            ]
            own = [event for event in events if event["event"] not in ("wrote", "read")]
            lines.append(f"{name}: {dict(Counter(event['event'] for event in events))}, lately {own[-8:]}")
        return "\n".join(lines)

    def kill(self, names: Iterable[str]) -> None:
        names = list(names)
        children = [child for name in names for child in self.etcds(name)]
        self.signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
        wait_until(lambda: not any(map(is_alive, children)), "etcd to die")

    def signal(self, names: Iterable[str], number: signal.Signals) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, number)

    def etcds(self, name: str) -> list[psutil.Process]:
        return psutil.Process(self.processes[name].pid).children()

    def leader(self, names: str) -> str:
        """The one of these running sites whose etcd leads."""
        deadline_s = time.monotonic() + PATIENCE_S
        for name in itertools.cycle(names):
            if asyncio.run(_leads(self.etcds(name)[0])):
                break
            assert time.monotonic() < deadline_s, "waited in vain for an etcd to lead"
        return name

    def isolate(self, names: Iterable[str]) -> None:
        with (self.root / "sides").open("r+b") as file:
            file.write(bytes(name in names for name in self.names))

    def erase(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.root / name, ignore_errors=True)

    def back_up(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.root / f"{name}.old", ignore_errors=True)
            self.signal(name, signal.SIGSTOP)
            subprocess.run(["cp", "-a", self.root / name, self.root / f"{name}.old"], check=True)
            self.signal(name, signal.SIGCONT)

    def roll_back(self, names: Iterable[str]) -> None:
        for name in names:
            self.erase(name)
            subprocess.run(["cp", "-a", self.root / f"{name}.old", self.root / name], check=True)

    def events(self, names: Iterable[str], *kinds: str, since_s: float = 0) -> list[dict[str, Any]]:
        found = []
        for name in names:
            with (self.root / f"{name}.jsonl").open("rb") as file:
                file.seek(self._read_to[name])
                lines, newline, _ = file.read().rpartition(b"\n")
            self._read_to[name] += len(lines + newline)
            self._events[name] += [json.loads(line) for line in lines.splitlines() if line.endswith(b"}")]
            recent = itertools.takewhile(lambda event: event["t"] > since_s, reversed(self._events[name]))
            found += [event for event in recent if event["event"] in kinds]
        return sorted(found, key=lambda event: event["t"])

    def wait_for_writes(self, names: Iterable[str], count: int = 10) -> None:
        """Until each of these sites has had that many new writes acknowledged."""
        now_s = time.monotonic()
        for name in names:

            def enough(name: str = name) -> bool:
                assert self.processes[name].poll() is None, f"site {name} crashed"
                return sum(w["sent"] > now_s for w in self.events(name, "wrote", since_s=now_s)) >= count

            wait_until(enough, f"writes at site {name}")

    def wait_for_loss(self, since_s: float) -> list[str]:
        """Until every site has reported the records lost. None may have answered. Returns the sites that are blamed."""

        def alarms(name: str) -> list[dict[str, Any]]:
            return [e for e in self.events(name, "failure", since_s=since_s) if e["kind"] == "records_lost"]

        def answered() -> bool:
            return any(call["sent"] > since_s for call in self.events(self.names, "wrote", "read"))

        wait_until(lambda: answered() or all(map(alarms, self.names)), "the alarm")
        time.sleep(2)
        assert not answered() and not self.events(self.names, "etcd_recovering", since_s=since_s)
        return list(alarms(self.names[0])[-1]["about"])

    def accept_loss(self) -> None:
        self.processes[self.names[-1]].send_signal(signal.SIGUSR2)
        self.wait_for_writes(self.names)

    def records(self, name: str) -> dict[str, tuple[int, str]]:
        """What a site that serves says is under `job/` and `w/`: each key's revision and value."""
        asked_s = time.monotonic()
        self.processes[name].send_signal(signal.SIGUSR1)
        wait_until(lambda: self.events(name, "listed", since_s=asked_s), f"the records of site {name}")
        listed = self.events(name, "listed", since_s=asked_s)[0].pop("records")
        return {key: (revision, value) for key, (revision, value) in listed.items()}

    def check(self) -> int:
        """All running sites work and have every acknowledged write, and no client ever saw time go back."""
        self.wait_for_writes(self.processes)
        calls = self.events(self.names, "wrote", "read")
        writes = {call["key"]: call["revision"] for call in calls if call["event"] == "wrote"}
        for member in self.members:
            if member.name in self.processes:
                held = {key: revision for key, (revision, _) in self.records(member.name).items()}
                lost = {key for key, revision in writes.items() if held.get(key) != revision}
                assert not lost, f"site {member.name} lost {len(lost)} of {len(writes)} acknowledged writes"
        returned = [call["t"] for call in calls]
        highest = [0, *itertools.accumulate((call["revision"] for call in calls), max)]
        for call in calls:
            known = highest[bisect.bisect_left(returned, call["sent"])]
            assert call["revision"] >= known + (call["event"] == "wrote"), f"{call} came after {known}"
        return len(writes)


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


async def _leads(etcd: psutil.Process) -> bool:
    from overfly.runtime.etcd.client import Client, Leaderless

    client = Client(Path(etcd.cwd()), [])
    try:
        return (await client.role(PATIENCE_S))[1]
    except Leaderless:  # An election is under way.
        return False
    finally:
        await client.close()
