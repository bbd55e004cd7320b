"""Serves STAPI orders and their statuses from job histories. Every mosaic or change job counts as an order.

So does a job whose steps were lost with the records, since it may have been one, whose client must learn its end.
"""

import asyncio
import re
import time
from collections import defaultdict
from typing import Any

from fastapi import HTTPException, Request
from msgspec.structs import replace
from returns.maybe import Maybe, Nothing, Some
from returns.result import ResultE, Success
from stapi_fastapi.routers.product_router import ProductRouter
from stapi_pydantic import Link, Order, OrderPayload, OrderStatus
from stapi_pydantic import OrderStatusCode as Code

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
from overfly.api.guards.tries import try_of
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_http_errors, key_in, segment_of
from overfly.api.stapi.filters import filter_of
from overfly.api.stapi.geometry import GeometryWorker
from overfly.api.stapi.requests import (
    Failure,
    Parameters,
    check_dates,
    date_of,
    did_not_fit,
    has_left,
    job_for,
    seconds_of,
    starts_s,
    timed,
)
from overfly.ground.service.jobs import DATED_WALL_S, JobService
from overfly.model.calls.listing import PLACE_PATTERN, Query, place_of
from overfly.model.calls.principal import Principal
from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.jobs.job import CAPTURE, UNDER_WAY, Answer, Job, Quote
from overfly.model.jobs.job_format import GEOJSON, has_fingerprint, planned_type
from overfly.model.timeouts import HUNG_WALL_S, POLL_WALL_S
from overfly.orders.areas import Tile
from overfly.orders.recipes import makers_of, recipe_of
from overfly.orders.stac import COG_TYPE

MAX_PER_PAGE = 50
_PAGE_STEPS = 1000
"""A page of orders ends early once its jobs have this many steps in all, since the work grows with the steps."""
_SAME_TIME_S = 120
"""How far a job's start and deadline may have slipped from an order's dates while it was submitted."""

_ENDINGS = {"delivered": Code.completed, "failed": Code.failed, "cancelled": Code.user_cancelled}
_NOWHERE: dict[str, object] = {"type": "GeometryCollection", "geometries": []}
_VIEWS = {"stac": "application/geo+json", "quicklook": "image/png"}


class Orders:
    def __init__(self, service: JobService, geometry: GeometryWorker) -> None:
        self._service, self._geometry = service, geometry
        self._dry_runs = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """One holder's orders take turns at their dry runs, since the leader turns away more than a few at once."""

    async def create(
        self, router: ProductRouter, asked: OrderPayload[Parameters], request: Request
    ) -> ResultE[Order[Any]]:
        job = await job_for(
            router.product.id, asked, asked.order_parameters, request, self._geometry, self._service.fleet
        )
        from_s, until_s = (seconds_of(self._service, date) for date in asked.datetime)
        job = replace(job, start="now", dates_s=(from_s, until_s))
        # Ground control knows a repeat too, but one that comes after its dates have passed never gets that far.
        history = (
            await self._history(job.key, request, failing=(503,)) if asked.order_parameters.key else None
        )
        if history is None or not _is_repeat(job, history, from_s, until_s):
            answer = await self._submit(job, request, from_s, until_s)
            if answer.code == 503:
                raise HTTPException(503, f"it may have been admitted; send it again with the key {job.key!r}")
            if answer.record is None or answer.code >= 300:
                raise Failure(answer)
            history = JobHistory(answer.record, job, revisions=(), tasks=(), transfers=())
        return Success(await self._order(history, request))

    async def _submit(self, job: Job, request: Request, from_s: float, until_s: float) -> Answer:
        """Submit `job` with one start after another, until it fits. If it never does, return the first refusal.

        A later start is tried in a dry run first. Each submission takes signs of life, and a client has only a few to
        give before it must be sent an interim answer, which some cannot read.
        """
        check_dates(self._service, from_s, until_s)
        refusals: list[Answer] = []
        # The dates are fixed, so it does not matter for how long the client has been trying.
        who, this_try = holder_of(request), try_of(request)._replace(waited_wall_s=0)
        for start_s in starts_s(job, self._service, from_s, until_s):
            if refusals:
                quote = await self._dry_run(job, who, start_s, until_s)
                if _is_turned_away(quote):
                    raise HTTPException(503, "its later days could not be tried just now; send it again")
                if isinstance(quote, Answer) and did_not_fit(quote):
                    continue
            raw = timed(job, self._service, start_s, until_s)
            answer = await awaited(
                self._service.submit(raw, who, waiting_for(request), this_try, dates_s=job.dates_s)
            )
            if not did_not_fit(answer):
                return answer
            refusals.append(answer)
        return (
            refusals[0]
            if refusals
            else Answer(409, reason="refused: its `datetime` has just passed", is_refusal=True)
        )

    async def _dry_run(self, job: Job, who: Principal, start_s: float, until_s: float) -> Quote | Answer:
        """Try one start. While the leader turns that away, as it does when busy with other dry runs, ask again."""
        async with self._dry_runs[who.name]:
            last_s = time.monotonic() + HUNG_WALL_S / 2
            while True:
                raw = timed(job, self._service, start_s, until_s)
                quote = await awaited(self._service.quote(raw, who, DATED_WALL_S))
                if not _is_turned_away(quote) or time.monotonic() > last_s:
                    return quote
                await asyncio.sleep(POLL_WALL_S)

    async def page(
        self, after: str | None, limit: int, request: Request
    ) -> ResultE[tuple[list[Order[OrderStatus]], Maybe[str], Maybe[int]]]:
        if not re.match(PLACE_PATTERN, after or ""):
            raise HTTPException(422, "`next` must be as the page before gave it")
        limit = min(max(limit, 1), MAX_PER_PAGE)
        query, orders, steps = Query(after=after or "", limit=limit), list[Order[OrderStatus]](), 0
        while True:
            page = await awaited(self._service.list_jobs(query, holder_of(request)))
            if isinstance(page, Answer):
                raise Failure(page)
            for job in page.jobs:
                if history := await self._history(job.key, request):
                    orders.append(await self._order(history, request))
                    steps += len(history.job.steps)
                if (len(orders) == limit or steps >= _PAGE_STEPS) and job is not page.jobs[-1]:
                    return Success((orders, Some(place_of(job)), Nothing))
            # Clients take an empty page for the end, so this goes on past any number of jobs that are no orders.
            if orders or page.next is None or has_left(request):
                return Success((orders, Maybe.from_optional(page.next), Nothing))
            query = Query(after=page.next, limit=MAX_PER_PAGE)

    async def find(self, order_id: str, request: Request) -> ResultE[Maybe[Order[OrderStatus]]]:
        history = await self._history(key_in(order_id), request)
        return Success(Some(await self._order(history, request)) if history else Nothing)

    async def statuses(
        self, order_id: str, after: str | None, limit: int, request: Request
    ) -> ResultE[Maybe[tuple[list[OrderStatus], Maybe[str]]]]:
        """Return an order's statuses, newest first. There are few, so they all come on one page."""
        if after:
            raise HTTPException(422, "`next`: an order's statuses all come on one page; leave it out")
        history = await self._history(key_in(order_id), request)
        return Success(Some((self._statuses(history)[::-1], Nothing)) if history else Nothing)

    async def _history(
        self, key: str, request: Request, failing: tuple[int, ...] = (403, 503)
    ) -> JobHistory | None:
        """Return the history of an order, or None. An answer with one of the codes `failing` is raised."""
        history = await awaited(self._service.history(key, holder_of(request)))
        if isinstance(history, JobHistory):
            is_detection = not makers_of(history.job)[0].isdisjoint(self._service.fleet.each_tile)
            return history if recipe_of(history.job) and not is_detection else None
        if history.code in failing:
            raise Failure(history)
        return JobHistory(history.record, Job(key, ()), (), (), ()) if history.record else None

    async def _order(self, history: JobHistory, request: Request) -> Order[OrderStatus]:
        record, captures = history.record, [step for step in history.job.steps if step.op == CAPTURE]
        job_url = f"{request.base_url}v1/jobs/{segment_of(record.key)}"
        links = [Link(job_url, rel="alternate", type="application/json", title="The job in the native API")]
        if record.delivery and not record.removed:
            assets = {"product": self._product_type(history.job), **_VIEWS}
            links += [Link(f"{job_url}/{name}", rel=name, type=kind) for name, kind in assets.items()]
        tiles = [Tile(step.lat, step.lon, step.outline) for step in captures]
        with as_http_errors():
            geometry = await self._geometry.footprint(tiles, holder_of(request).name) if tiles else _NOWHERE
        properties = {
            "product_id": recipe_of(history.job) if tiles else "unknown",
            "created": date_of(self._service, record.submitted_s),
            "status": self._statuses(history)[-1],
            "search_parameters": {
                "datetime": (date_of(self._service, record.start_s), date_of(self._service, record.due_s)),
                "geometry": geometry,
            },
            "opportunity_properties": {
                "expected_delivery": date_of(self._service, record.expected_s),
                "likely_delivery_by": date_of(self._service, record.likely_by_s or record.expected_s),
            },
            "order_parameters": {
                "key": record.key,
                "priority": record.priority,
                "if_cloudy": history.job.if_cloudy,
            },
        }
        order = Order[OrderStatus].model_validate(
            {"id": record.key, "geometry": geometry, "properties": properties, "links": links}
        )
        order.properties.search_parameters.filter = filter_of(captures[0]) if captures else None
        return order

    def _product_type(self, job: Job) -> str | None:
        if not job.steps or (media_type := planned_type(job, self._service.fleet)) is None:
            return None
        return GEOJSON if media_type == GEOJSON else COG_TYPE

    def _statuses(self, history: JobHistory) -> list[OrderStatus]:
        """Return the STAPI statuses that the job in `history` has had so far, oldest first.

        The times of the intermediate statuses are those that the captures' satellites reported, or else the plan's.
        """
        record, captures = history.record, [task for task in history.tasks if task.op == CAPTURE]
        entries: list[tuple[float, Code]] = [(record.submitted_s, Code.received)]
        entries += [(history.revisions[0].at_s if history.revisions else record.submitted_s, Code.scheduled)]
        if record.ended:
            reported = [task.reported_end_s is not None or bool(record.delivery) for task in captures]
            tasked, captured = any(reported), all(reported)
        else:
            tasked, captured = (UNDER_WAY.index(record.status) >= stage for stage in (1, 2))
        if captures and tasked:
            entries += [(min(_end_s(task) - (task.end_s - task.start_s) for task in captures), Code.tasked)]
        if captures and captured:
            entries += [(max(map(_end_s, captures)), Code.processing)]
        latest_s = self._service.now() if record.ended_s is None else record.ended_s
        statuses = [
            OrderStatus(timestamp=date_of(self._service, min(time_s, latest_s)), status_code=code)
            for time_s, code in entries
        ]
        if record.ended:
            ending, when = _ENDINGS[record.status], date_of(self._service, latest_s)
            statuses.append(OrderStatus(timestamp=when, status_code=ending, reason_text=record.reason))
        return statuses


def _is_turned_away(quote: Quote | Answer) -> bool:
    return isinstance(quote, Answer) and quote.code == 503


def _end_s(task: PlacedStep) -> float:
    return task.end_s if task.reported_end_s is None else task.reported_end_s


def _is_repeat(job: Job, history: JobHistory, from_s: float, until_s: float) -> bool:
    """Return whether `job`, which is ordered for the time between two others, is the one that `history` has."""
    record, earlier = history.record, history.job
    if earlier.dates_s or not earlier.steps:
        return has_fingerprint(job, record.fingerprint)
    # The job was submitted natively.
    is_in_time = from_s - _SAME_TIME_S <= record.start_s and abs(record.due_s - until_s) <= _SAME_TIME_S
    is_alike = (earlier.priority, earlier.if_cloudy) == (job.priority, job.if_cloudy)
    return is_in_time and is_alike and has_fingerprint(replace(earlier, steps=job.steps), record.fingerprint)
