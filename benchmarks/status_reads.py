"""Status reads at a fixed rate against a running fleet, and what they do to admission.

    python -m benchmarks.status_reads DIR        # of `overfly up --data DIR` or `overfly run --out DIR`

The load is open: each read is due at a time that was drawn beforehand, and its latency counts from then, however
late this program or the fleet is. Reads go to random sites, for random jobs among the newest few thousand. Each
answer is held against all that came back before it was sent, so a status that moves backward is caught.

With the folder of a run, its clients' submissions are timed too: before the load, and during it.
"""

import argparse
import asyncio
import json
import random
import ssl
import sys
import time
from collections import Counter
from pathlib import Path
from urllib.parse import quote, urlsplit

import aiohttp
import httptools
import msgspec
import numpy as np
import uvloop

from overfly.client import Client
from overfly.model.job import UNDER_WAY, JobRecord
from overfly.model.listing import MOST_PER_PAGE, Query

JOBS = 3000
CONNECTIONS_A_SITE = 100
_decode = msgspec.json.Decoder(JobRecord).decode


class Tally:
    def __init__(self) -> None:
        self.latencies_s: list[float] = []
        self.codes: Counter[int] = Counter()
        self.ranks: dict[str, int] = {}
        self.backward = 0
        self.changes = 0


class Connection(asyncio.Protocol):
    """Just enough HTTP, since a full client would be what is measured."""

    def __init__(self, site: "Site") -> None:
        self._site, self._parser, self._body = site, httptools.HttpResponseParser(self), b""

    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._site.offer(self)

    def ask(self, key: str, due_s: float) -> None:
        self._due_s, self._least_rank = due_s, self._site.tally.ranks.get(key, 0)
        self._transport.write(
            b"GET /v1/jobs/%b HTTP/1.1\r\n%b" % (quote(key, safe="").encode(), self._site.headers)
        )

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        tally, code = self._site.tally, self._parser.get_status_code()
        tally.latencies_s.append(time.monotonic() - self._due_s)
        tally.codes[code] += 1
        if code == 200:
            job = _decode(self._body)
            rank = len(UNDER_WAY) if job.ended else UNDER_WAY.index(job.status)
            tally.backward += rank < self._least_rank
            tally.ranks[job.key] = max(rank, tally.ranks.get(job.key, 0))
        self._body = b""
        self._site.offer(self)


class Site:
    def __init__(self, url: str, token: str, tally: Tally) -> None:
        self.address, self.tally = urlsplit(url), tally
        self.headers = f"Host: {self.address.netloc}\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        self._idle: list[Connection] = []
        self._waiting: list[tuple[str, float]] = []

    async def connect(self, trust: ssl.SSLContext) -> None:
        host, port, is_secure = self.address.hostname, self.address.port, self.address.scheme == "https"
        for _ in range(CONNECTIONS_A_SITE):
            await asyncio.get_running_loop().create_connection(
                lambda: Connection(self), host, port, ssl=trust if is_secure else None
            )

    def ask(self, key: str, due_s: float) -> None:
        if self._idle:
            self._idle.pop(0).ask(key, due_s)
        else:
            self._waiting.append((key, due_s))

    def offer(self, connection: Connection) -> None:
        if self._waiting:
            connection.ask(*self._waiting.pop(0))
        else:
            self._idle.append(connection)


async def watch(session: aiohttp.ClientSession, url: str, tally: Tally) -> None:
    while True:
        async with session.get(f"{url}/v1/changes") as response:
            async for chunk in response.content.iter_any():
                tally.changes += chunk.count(b"event: job")
        await asyncio.sleep(0.1)


async def load(
    urls: list[str], token: str, trust: ssl.SSLContext, keys: list[str], given: argparse.Namespace
) -> None:
    tally, chance = Tally(), random.Random(0)
    sites = [Site(url, token, tally) for url in urls]
    await asyncio.gather(*(site.connect(trust) for site in sites))
    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {token}"},
        connector=aiohttp.TCPConnector(limit=0, ssl=trust),
        timeout=aiohttp.ClientTimeout(),
    ) as session:
        watchers = [
            asyncio.create_task(watch(session, urls[i % len(urls)], tally)) for i in range(given.watchers)
        ]
        await asyncio.sleep(2 if watchers else 0)
        due_s, reads, own_delays_s = time.monotonic(), int(given.rate * given.seconds), []
        for _ in range(reads):
            due_s += chance.expovariate(given.rate)
            while (ahead_s := due_s - time.monotonic()) > 0:
                await asyncio.sleep(max(ahead_s, 0.001))
            own_delays_s.append(-ahead_s)
            chance.choice(sites).ask(chance.choice(keys), due_s)
        await asyncio.sleep(2)
        for watcher in watchers:
            watcher.cancel()
    print(
        f"{reads} reads at {given.rate:.0f}/s, of {len(keys)} jobs at {len(urls)} sites: {dict(tally.codes)}"
    )
    print(f"unanswered: {reads - len(tally.latencies_s)}; moved backward: {tally.backward}")
    print(f"latency: {spread(tally.latencies_s)}")
    print(f"of that, until this program got to send: {spread(own_delays_s)}")
    if watchers:
        print(f"{len(watchers)} watchers got {tally.changes / len(watchers):.0f} changes each")


def spread(times_s: list[float]) -> str:
    if not times_s:
        return "none"
    ranks = {"p50": 50, "p90": 90, "p99": 99, "max": 100}
    return ", ".join(f"{name} {1000 * np.percentile(times_s, rank):.1f} ms" for name, rank in ranks.items())


def report_submissions(when: str, history: bytes, wall_s: float) -> None:
    """The history is in mission time, so the speed is taken from how much of that it spans."""
    calls = [json.loads(line) for line in history.split(b"\n")[1:-1]]
    if calls:
        speed = (calls[-1]["returned"] - calls[0]["returned"]) / wall_s
        took_s = [(call["returned"] - call["sent"]) / speed for call in calls if call["call"] == "submit"]
        print(f"{len(took_s)} submissions {when}, at speed {speed:.0f}: {spread(took_s)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fleet", type=Path, help="an endpoints.json, or the folder of `up` or `run`")
    parser.add_argument("--rate", type=float, default=2000)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--watchers", type=int, default=0, help="of /v1/changes, each seeing every job")
    parser.add_argument("--site", type=int, action="append", help="only this one of the URLs, from 0")
    given = parser.parse_args()
    places = (given.fleet, given.fleet / "endpoints.json", given.fleet / "disks/endpoints.json")
    path = next((place for place in places if place.is_file()), None)
    if path is None:
        sys.exit(f"{given.fleet}: no endpoints.json here; is the fleet running?")
    endpoints, history = json.loads(path.read_text()), given.fleet / "history.jsonl"
    marks = []

    def mark() -> None:
        marks.append((history.stat().st_size if history.exists() else 0, time.monotonic()))

    mark()
    time.sleep(given.seconds if history.exists() else 0)
    mark()
    with Client.from_folder(path) as client:
        keys = [job.key for job, _ in zip(client.jobs(Query(limit=MOST_PER_PAGE)), range(JOBS), strict=False)]
    if not keys:
        sys.exit("The fleet has no jobs to ask about; submit some first.")
    urls = [endpoints["urls"][i] for i in given.site] if given.site else endpoints["urls"]
    trust = ssl.create_default_context(cafile=path.parent / endpoints["ca"] if "ca" in endpoints else None)
    uvloop.run(load(urls, endpoints["token"], trust, keys, given))
    mark()
    if history.exists():
        for when, (start, began_s), (end, ended_s) in zip(
            ("before", "during"), marks, marks[1:], strict=False
        ):
            report_submissions(when, history.read_bytes()[start:end], ended_s - began_s)


if __name__ == "__main__":
    main()
