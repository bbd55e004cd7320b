"""Puts a real order desk, on a made-up ground control, behind the stand-in site of the console's tests."""

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any
from urllib.parse import urlsplit

import httpx
from playwright.sync_api import Route

from overfly.model.calls.principal import Principal
from overfly.model.jobs.job import Job, Quote
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.operations.cloud_forecast import CloudQuestion
from tests.api.test_console import Site
from tests.desk.test_edits import ask
from tests.desk.world import World

Run = Callable[[Coroutine[Any, Any, Any]], Any]


@contextmanager
def loop_of_its_own() -> Iterator[Run]:
    """The browser's driver has the loop of the test's thread. This loop runs only while it is given work."""
    with ThreadPoolExecutor(1) as thread:
        runner = asyncio.Runner()
        try:
            yield lambda work: thread.submit(runner.run, work).result()
        finally:
            thread.submit(runner.close).result()


class _Roomy(World):
    """Its dry runs find room, as its admission does."""

    async def rehearse(self, job: Job, who: Principal, _: Rehearsed) -> Quote:
        return Quote(self.now_s, self.now_s + job.deadline_s, self.now_s, self.now_s + 3600, 3600, ())

    async def cloud_chances(self, _: CloudQuestion) -> list[float | None]:
        return []


class DeskBehind:
    """Its orders move on only during `play`."""

    def __init__(self, site: Site, run: Run) -> None:
        async def without_clerks() -> World:
            (world := _Roomy()).stop(*"abc")
            return world

        self.site, self.page, self.run = site, site.page, run
        self.world: World = run(without_clerks())
        for paths in ("orders**", "orders/*", "order-quotes", "standing-orders**", "standing-orders/*"):
            self.page.route(f"**/v1/{paths}", self._pass_on)

    def ask(self, method: str, path: str, **body: Any) -> httpx.Response:
        try:
            return self.run(ask(self.world, method, path, **body))
        except httpx.HTTPStatusError as refusal:
            return refusal.response

    def play(self, seconds: float) -> None:
        async def with_a_clerk() -> None:
            self.world.restart("a")
            await self.world.play(seconds)
            self.world.stop("a")

        self.run(with_a_clerk())

    def answer_to(self, route: Route) -> httpx.Response:
        request = route.request
        return self.ask(request.method, urlsplit(request.url).path, **request.post_data_json or {})

    def _pass_on(self, route: Route) -> None:
        answer = self.answer_to(route)
        route.fulfill(status=answer.status_code, body=answer.content)
