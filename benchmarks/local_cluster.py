"""The small fleet as a cluster on this machine, with a host for each station and one for the satellites."""

import asyncio
import json
import random
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import httpx
import psutil

from benchmarks.harness import EXAMPLES
from overfly.client import Client, Principal
from overfly.model.calls.confirming import WAITED
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.host.rotation import files_of, whole_lines
from tests.cluster.fleets import eventually

FLEET = load_fleet(EXAMPLES / "small.toml")
SATELLITES = "satellites"
HOSTS = (*(station.name for station in FLEET.stations), SATELLITES)
"""A station's host has that station's name."""
_LIKE_KESTREL = "\n[policy.shards]\ncount = 2\n"
_TRY_WALL_S, _PAUSE_WALL_S = 10, 0.2

Job = dict[str, Any]


class Place(NamedTuple):
    address: str
    prefix: Sequence[str]
    """The command that runs a host in this place, such as `taskset`."""


class Access(NamedTuple):
    """What a client needs. It can be passed to another process."""

    urls: dict[str, str]
    ca: Path
    tokens: list[str]


class LocalCluster:
    def __init__(self, folder: Path, places: Mapping[str, Place], settings: str) -> None:
        self._folder, self._places, self._bundles = folder, places, folder / "bundles"
        self._hosts: dict[str, psutil.Popen] = {}
        (fleet := folder / "fleet.toml").write_text(
            (EXAMPLES / "small.toml").read_text() + _LIKE_KESTREL + settings
        )
        hosts = [f"--{'host' if it == SATELLITES else 'ground'}={it}={places[it].address}" for it in HOSTS]
        line = _overfly(
            "cluster", "init", self._bundles, "--fleet", fleet, *hosts, "--speed", 1, "--start-in", 0
        )
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)
        bundle = HostBundle.open(self._bundles)
        self._urls = bundle.cluster.layout(bundle.fleet).urls(tls=True)
        self._ca = bundle.credentials / "ca.pem"
        assert all(httpx.URL(url).host == places[site].address for site, url in self._urls.items())

    def start(self, host: str) -> None:
        line = _overfly("host", self._bundles / "hosts" / host, "--data", self._folder / host)
        with (self._folder / f"{host}.log").open("a") as log:
            self._hosts[host] = psutil.Popen([*self._places[host].prefix, *line], stdout=log, stderr=log)

    def kill(self, *hosts: str) -> None:
        """End all processes of these hosts at once, as a power cut does."""
        launchers = [self._hosts.pop(host) for host in hosts]
        processes = [*launchers, *(child for one in launchers for child in one.children(recursive=True))]
        for act in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    act(process)
        psutil.wait_procs(launchers)

    def close(self) -> None:
        self.kill(*self._hosts)

    def await_ready(self) -> None:
        trust = ssl.create_default_context(cafile=self._ca)

        def is_ready(url: str) -> bool:
            for host, launcher in self._hosts.items():
                assert launcher.poll() is None, (self._folder / f"{host}.log").read_text()
            with suppress(httpx.TransportError):
                return httpx.get(f"{url}/readyz", verify=trust).is_success
            return False

        eventually(lambda: all(map(is_ready, self._urls.values())))

    def add_analysts(self, count: int) -> Access:
        with Client.from_folder(self._bundles) as operator:
            tokens = operator.add_tokens([Principal(f"analyst-{n}", "analyst") for n in range(count)])
        return Access(self._urls, self._ca, list(tokens.values()))

    def events(self, kind: str) -> list[dict[str, Any]]:
        """Return the sites' events of one kind, also from the logs that they have archived."""
        logs = (log for site in FLEET.sites for _, log in files_of(self._folder / site / "record", "events"))
        lines, wanted = (line for log in logs for line in whole_lines(log).splitlines()), f'"event":"{kind}"'
        return sorted((json.loads(line) for line in lines if wanted.encode() in line), key=lambda it: it["t"])

    def leader(self) -> str:
        return str(self.events("elected")[-1]["node"])

    def failures(self) -> dict[str, int]:
        return dict(Counter(event["kind"] for event in self.events("failure")))


@contextmanager
def local_cluster(places: Mapping[str, Place], settings: str = "") -> Iterator[LocalCluster]:
    """Run the cluster at speed 1. `settings` are further lines for its fleet file."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        cluster = LocalCluster(Path(folder), places, settings)
        try:
            for host in HOSTS:
                cluster.start(host)
            cluster.await_ready()
            yield cluster
        finally:
            cluster.close()


def _overfly(*words: object) -> list[str]:
    return [sys.executable, "-m", "overfly", *map(str, words)]


class Analysts(AsyncExitStack):
    """Plain HTTP clients, which keep their connections and ask again as the manual says."""

    def __init__(self, access: Access, name: str, *, own_addresses: bool = False) -> None:
        """`name` seeds their jobs and begins their keys. With `own_addresses`, each calls from its own on loopback."""
        super().__init__()
        self.urls, self.rng, self._name, self._jobs = access.urls, random.Random(name), name, 0
        self.codes = Counter[int | None]()
        """How many tries got each answer. None stands for no answer."""
        trust = ssl.create_default_context(cafile=access.ca)
        self.sessions = []
        for number, token in enumerate(access.tokens):
            source = (f"127.0.0.{number + 1}", 0) if own_addresses else None
            connector = aiohttp.TCPConnector(limit=0, ssl=trust, local_addr=source)
            session = aiohttp.ClientSession(connector=connector, headers={"Authorization": f"Bearer {token}"})
            self.push_async_callback(session.close)
            self.sessions.append(session)

    def new_job(self) -> Job:
        """Return a job of 4 to 14 steps, so small that the fleet has room for many thousands."""
        lat, lon, steps = self.rng.uniform(-50, 55), self.rng.uniform(-175, 175), []
        for tile in range(tiles := self.rng.choice((1, 1, 2, 3, 4))):
            steps += [
                {"id": f"c{tile}", "op": "capture", "size_mb": 20, "lat": lat, "lon": lon + 0.15 * tile},
                {"id": f"m{tile}", "op": "cloud_mask", "inputs": [f"c{tile}"]},
                {"id": f"o{tile}", "op": "orthorectify", "inputs": [f"m{tile}"]},
            ]
        if tiles > 1:
            steps.append({"id": "mosaic", "op": "mosaic", "inputs": [f"o{tile}" for tile in range(tiles)]})
        steps.append({"id": "out", "op": "downlink", "inputs": [steps[-1]["id"]]})
        self._jobs += 1
        return {"key": f"{self._name}-{self._jobs}", "deadline_s": 86400, "steps": steps}

    async def submit(
        self, job: Job, sites: Sequence[str] = FLEET.sites, owner: aiohttp.ClientSession | None = None
    ) -> float:
        """Send a job to any of `sites` until it is admitted or refused, and return how long that took."""
        session, began_s = owner or self.rng.choice(self.sessions), time.monotonic()
        while True:
            url, waited = f"{self.urls[self.rng.choice(sites)]}/v1/jobs", f"{time.monotonic() - began_s:.3f}"
            code, pause_s = None, _PAUSE_WALL_S
            with suppress(aiohttp.ClientError, OSError):
                async with (
                    asyncio.timeout(_TRY_WALL_S),
                    session.post(url, json=job, headers={WAITED: waited}) as said,
                ):
                    await said.read()
                    code, pause_s = said.status, float(said.headers.get("Retry-After", _PAUSE_WALL_S))
            self.codes[code] += 1
            if code not in (None, 503):
                assert code in (200, 201, 409), f"{job['key']} got {code}"
                return time.monotonic() - began_s
            await asyncio.sleep(pause_s)
