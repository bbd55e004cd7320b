"""Plays a workload as simulated analysts, who submit and follow its jobs over real HTTP.

They have their own thread and event loop, so that faults are injected on time however busy the analysts are.
"""

import asyncio
import contextlib
import json
import threading
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from urllib.parse import quote

import aiohttp
import msgspec
import uvloop
from yarl import URL

from overfly.aio.loop_errors import report_loop_error
from overfly.model import codec
from overfly.model.calls.confirming import HEADER, MAX_QUESTIONS, QUESTION, WAITED, confirming
from overfly.model.calls.endpoints import trust_in
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import texts_of
from overfly.model.fleets.new_orbits import NewOrbits
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, JobRecord, Quote
from overfly.model.jobs.job_format import GEOJSON, GEOTIFF
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, SAMPLE_WALL_S
from overfly.runs.analysts import Analysts
from overfly.runs.calls import Call
from overfly.runs.operator import Operator
from overfly.runs.record import Record
from overfly.runtime.clock import MissionClock
from overfly.runtime.layout import Deployment
from overfly.workloads.changes import FleetChange
from overfly.workloads.scenario import Tally
from overfly.workloads.workload import Submission, run_limit_s

CONNECTIONS_TO_A_SITE = 128
"""Further calls wait for one of these. Otherwise a backlog would spend the clients' one core on TLS handshakes."""


def _timeout(waited_wall_s: float) -> aiohttp.ClientTimeout:
    """Return the limits of a try. A later try waits longer, since giving up throws away what was planned for it."""
    return aiohttp.ClientTimeout(
        sock_connect=CALL_WALL_S, sock_read=min(CALL_WALL_S + waited_wall_s, FROZEN_WALL_S)
    )


class _Explanation(msgspec.Struct):
    job: JobRecord | None = None
    reason: str | None = None
    earliest_deadline_s: float | None = None
    refused: bool = False


class HttpTransport:
    def __init__(self, session: aiohttp.ClientSession, urls: Mapping[str, str], tasks: asyncio.TaskGroup):
        self._session = session
        self._urls = urls
        self._tasks = tasks

    def __call__(self, site: str, call: Call) -> Future[Answer | None]:
        return self._start(partial(self._ask, site, call))

    def hand_in(self, site: str, change: FleetChange) -> Future[Answer | None]:
        return self._start(partial(self._hand_in, site, change))

    async def _hand_in(self, site: str, change: FleetChange) -> Answer | None:
        (fleet, elements), version = texts_of(change.fleet_path), change.version
        body = msgspec.json.encode(NewOrbits(elements, fleet, version.from_s, version=version.number))
        try:
            response, content = await self._confirmed("POST", URL(f"{self._urls[site]}/v1/orbits"), body)
        except (aiohttp.ClientError, OSError):
            return None
        return Answer(response.status, reason=content.decode(errors="replace"))

    def _start(self, work: Callable[[], Awaitable[Answer | None]]) -> Future[Answer | None]:
        answer: Future[Answer | None] = Future()

        async def ask() -> None:
            answer.resolve(await work())

        asking = ask()
        try:
            self._tasks.create_task(asking)
        except RuntimeError:  # The run is being stopped, and nobody will read the answer.
            asking.close()
        return answer

    async def _ask(self, site: str, call: Call) -> Answer | None:
        method, url, body = "GET", f"{self._urls[site]}/v1/jobs", None
        if call.kind == "submit":
            method, body = "POST", json.dumps(call.job).encode()
        elif call.kind == "quote":
            method, url, body = "POST", f"{self._urls[site]}/v1/quotes", json.dumps(call.job).encode()
        else:
            method = "DELETE" if call.kind == "cancel" else "GET"
            url += "/" + quote(call.key, safe="", errors="surrogatepass")
            url += "/product" if call.kind == "product" else ""
        try:
            response, content = await self._confirmed(
                method, URL(url, encoded=True), body, call.waited_wall_s
            )
        except (aiohttp.ClientError, OSError):
            return None
        code = 503 if response.status == QUESTION else response.status
        if response.content_type in (GEOTIFF, GEOJSON):
            return Answer(code, body=content)
        if code < 300 and call.kind == "quote":
            return Answer(code, quote=codec.decode_json(content, Quote))
        if code < 300:
            return Answer(code, codec.decode_json(content, JobRecord))
        if response.content_type != "application/json":
            return Answer(code, reason=content.decode(errors="replace"))
        said = msgspec.json.decode(content, type=_Explanation)
        return Answer(code, said.job, said.reason, said.earliest_deadline_s, is_refusal=said.refused)

    async def _confirmed(
        self, method: str, url: URL, body: bytes | None, waited_wall_s: float | None = None
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        """Make one try, and confirm it as often as the site asks."""
        headers = {} if waited_wall_s is None else {WAITED: f"{waited_wall_s:.3f}"}
        timeout = _timeout(waited_wall_s or 0)
        questions: list[str] = []
        while True:
            async with self._session.request(
                method, url, data=body, headers=headers | confirming(questions), timeout=timeout
            ) as response:
                content = await response.read()
            if response.status != QUESTION or len(questions) == MAX_QUESTIONS:
                return response, content
            questions.append(response.headers[HEADER])


class Clients:
    def __init__(
        self,
        deployment: Deployment,
        workload: Sequence[Submission],
        record: Record,
        products: Path | None,
        pooled_on: Fleet | None = None,
    ) -> None:
        self.tally = Tally(lines=len(workload))
        self.settled = False
        self.limit_s = run_limit_s(workload, deployment.fleet)
        """When the run is stopped even if jobs remain."""
        self._deployment = deployment
        self._workload = workload
        self._record = record
        self._products, self._pooled_on = products, pooled_on
        self._closing = threading.Event()
        self._abandoned = threading.Event()

    async def play(self) -> None:
        """Submit and follow the workload's jobs.

        Return after the final status reads, which `begin_last_round` starts.
        """
        try:
            await asyncio.to_thread(lambda: uvloop.run(self._play()))
        finally:
            self._abandoned.set()

    def begin_last_round(self) -> None:
        self._closing.set()

    async def _play(self) -> None:
        asyncio.get_running_loop().set_exception_handler(report_loop_error)
        deployment = self._deployment
        trust = trust_in(deployment.authority) if deployment.authority else True
        session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, limit_per_host=CONNECTIONS_TO_A_SITE, keepalive_timeout=60, ssl=trust
            ),
            headers={"Authorization": f"Bearer {deployment.token}", "Content-Type": "application/json"},
        )
        with contextlib.suppress(asyncio.CancelledError):
            async with session, asyncio.TaskGroup() as tasks:
                clock = MissionClock.open(deployment.folders.clock)
                transport = HttpTransport(session, deployment.urls(), tasks)
                sites = deployment.fleet.sites
                analysts = Analysts(
                    clock,
                    transport,
                    sites,
                    self._workload,
                    self._record,
                    0,
                    self._products,
                    has_object_store=deployment.fleet.settings.product_store is not None,
                    pooled_on=self._pooled_on,
                )
                analysts.start()
                operator = Operator(clock, transport.hand_in, sites, self._record.changes())
                operating = spawn(operator.work())
                last_round = None
                while last_round is None or not last_round.done:
                    await asyncio.sleep(SAMPLE_WALL_S)
                    self.tally, self.settled = analysts.tally, analysts.settled and operator.settled
                    if operating.done:
                        operating.result()
                    self.limit_s = max(self.limit_s, analysts.needed_until_s)
                    if self._abandoned.is_set():
                        raise asyncio.CancelledError
                    if last_round is None and self._closing.is_set():
                        last_round = analysts.last_round()
