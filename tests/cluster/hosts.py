"""A cluster of three hosts that are loopback addresses, run with the commands of docs/operations.md."""

import json
import random
import shutil
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import httpx
import psutil

from overfly.audit.check import check
from overfly.audit.verdict import render
from overfly.client import Client
from overfly.runtime.cluster.credentials import HostBundle
from tests.cluster.fleets import PATIENCE_WALL_S, eventually, family, overfly, survivors, three_site_fleet

NAMES = ("h0", "h1", "h2")
START_WALL_S = 30


def command(*arguments: object, fails: bool = False, source: Path | None = None) -> str:
    with overfly(*arguments, source=source) as process:
        said = process.communicate(timeout=PATIENCE_WALL_S)[1]
    assert bool(process.returncode) == fails and "Traceback" not in said, said
    return " ".join(said.split())


def _resume(process: psutil.Process) -> None:
    with suppress(psutil.NoSuchProcess):
        process.resume()


class Hosts:
    def __init__(self, folder: Path, held: ExitStack) -> None:
        self.folder, self.bundles, self._held = folder, folder / "bundles", held
        self.fleet = three_site_fleet(folder)
        self._running: dict[str, subprocess.Popen[str]] = {}
        self._faults: list[dict[str, object]] = []

    def init(
        self,
        speed: float,
        start_in_s: float = 0,
        *options: object,
        source: Path | None = None,
        names: tuple[str, ...] = NAMES,
    ) -> None:
        net = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(256)}"
        hosts = [f"--host={name}={net}.{i + 1}" for i, name in enumerate(names)]
        timing = ("--speed", speed, "--start-in", start_in_s, "--first-port", 9000)
        command(
            "cluster", "init", self.bundles, "--fleet", self.fleet, *hosts, *timing, *options, source=source
        )

    def arguments(self, name: str) -> tuple[object, ...]:
        return ("host", self.bundles / "hosts" / name, "--data", self.folder / name)

    def start(self, *names: str, options: tuple[object, ...] = (), source: Path | None = None) -> None:
        for name in names:
            self._running[name] = self._held.enter_context(
                overfly(*self.arguments(name), *options, source=source)
            )

    def status(self, name: str) -> dict[str, Any]:
        """One that is written after this call."""

        def read() -> dict[str, Any]:
            with suppress(FileNotFoundError):
                return dict(json.loads((self.folder / name / "status.json").read_text()))
            return {}

        old = read()
        eventually(lambda: read() != old, self._running[name])
        return read()

    def await_serving(self) -> None:
        eventually(lambda: all(self.status(name)["serving"] for name in NAMES))

    def await_ready(self) -> None:
        """Wait until every site serves and has caught up, so that any one of them may be stopped."""
        bundle = HostBundle.open(self.bundles)
        trust = ssl.create_default_context(cafile=bundle.credentials / "ca.pem")

        def is_ready(url: str) -> bool:
            with suppress(httpx.TransportError):
                return httpx.get(f"{url}/readyz", verify=trust).is_success
            for launcher in self._running.values():
                assert launcher.poll() is None, launcher.communicate()[1]
            return False

        eventually(lambda: all(map(is_ready, bundle.cluster.layout(bundle.fleet).urls(tls=True).values())))

    def stop(self, *names: str, kill: bool = False) -> None:
        for name in names:
            launcher = self._running.pop(name)
            processes = family(launcher)
            launcher.kill() if kill else launcher.terminate()
            assert launcher.wait(PATIENCE_WALL_S) == 0 or kill, launcher.communicate()[1]
            eventually(lambda processes=processes: not survivors(processes))

    @contextmanager
    def frozen(self, name: str) -> Iterator[None]:
        with ExitStack() as thaw:
            for process in family(self._running[name]):
                with suppress(psutil.NoSuchProcess):
                    process.suspend()
                    thaw.callback(_resume, process)
            yield

    def has_heard(self, node: str) -> bool:
        """Return whether the leader has had telemetry from the node."""
        bundle = HostBundle.open(self.bundles)
        trust = ssl.create_default_context(cafile=bundle.credentials / "ca.pem")
        url, *_ = bundle.cluster.layout(bundle.fleet).urls(tls=True).values()
        token = {"Authorization": f"Bearer {bundle.token}"}
        overview = httpx.get(f"{url}/v1/fleet/overview", headers=token, verify=trust, timeout=None)
        return overview.is_success and overview.json()["heard_s"][bundle.fleet.index[node]] is not None

    def kill_node(self, node: str) -> None:
        """Its host starts it again."""
        (process,) = (
            p for host in self._running.values() for p in survivors(family(host)) if p.name() == node
        )
        process.kill()

    def erase(self, name: str) -> None:
        shutil.rmtree(self.folder / name)

    def soon_s(self) -> int:
        """Return a mission time by which a command that is started now runs. The check wants no job due earlier."""
        return round(HostBundle.open(self.bundles).cluster.mission_s(time.time() + START_WALL_S))

    def strike(self, kind: str, name: str, kill: bool = False) -> None:
        """Stop a host, and declare that to `check_record` as a fault of this kind."""
        struck = time.time()
        self.stop(name, kill=kill)
        self._faults.append({"kind": kind, "host": name, "struck": struck, "from": time.time()})

    def check_record(self, played: Path, *earlier_records: Path) -> Path:
        """Stop the hosts once they are idle, and return their merged record, which must keep every promise."""
        names, run, faults = tuple(self._running), self.folder / "run", self.folder / "host_faults.jsonl"
        eventually(lambda: not any(self.status(name)["busy"] for name in names))
        self.stop(*names)
        faults.write_text("\n".join(map(json.dumps, self._faults)))
        records = (*earlier_records, *(self.folder / name / "record" for name in names))
        command("merge", self.bundles, played, *records, "--out", run, "--host-faults", faults)
        verdict = check(run)
        assert verdict.ok, render(verdict)
        return run

    def client(self) -> Client:
        return Client.from_folder(self.bundles, retry_for_s=PATIENCE_WALL_S)


@contextmanager
def hosts_in(folder: Path) -> Iterator[Hosts]:
    with ExitStack() as held:
        yield Hosts(folder, held)
