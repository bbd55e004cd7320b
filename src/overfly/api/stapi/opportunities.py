"""STAPI's opportunity search. An opportunity is a whole plan that fits the ledger now, not just an access window.

Each one is a dry run that starts a little after the captures of the one before. After a dry run that finds
no plan, the search goes on from the next day. Nothing is reserved, so another order may take the capacity first.
"""

import math
from itertools import count
from typing import Any

from fastapi import HTTPException, Request
from pydantic import AwareDatetime
from returns.maybe import Maybe, Nothing, Some
from returns.result import ResultE, Success
from stapi_fastapi.routers.product_router import ProductRouter
from stapi_pydantic import Link, Opportunity, OpportunityPayload, OpportunityProperties

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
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
from overfly.model.jobs.job import Answer, Quote

MAX_PER_PAGE = 10
_TRIES_PER_PAGE = 2 * MAX_PER_PAGE
"""The most dry runs for one page. An empty one takes more, since clients take it for the end."""
_PAGE_BYTES = 32_000
"""The budget for geometry in one page of opportunities. Each one repeats the area, so a large area means fewer."""
_OVERFLIGHT_S = 600
"""The least time between the first captures of two opportunities. It exceeds one overflight in low orbit."""


class PlanSummary(OpportunityProperties):
    satellites: list[str]
    first_capture: AwareDatetime
    expected_delivery: AwareDatetime
    likely_delivery_by: AwareDatetime


class Opportunities:
    def __init__(self, service: JobService, geometry: GeometryWorker) -> None:
        self._service, self._geometry = service, geometry

    async def search(
        self,
        router: ProductRouter,
        asked: OpportunityPayload,
        after: str | None,
        limit: int,
        request: Request,
    ) -> ResultE[tuple[list[Opportunity[Any, Any]], Maybe[str]]]:
        job = await job_for(
            router.product.id, asked, Parameters(key=None), request, self._geometry, self._service.fleet
        )
        from_s, until_s = (seconds_of(self._service, date) for date in asked.datetime)
        check_dates(self._service, from_s, until_s)
        if after is not None:
            if not (after.isascii() and after.isdigit() and len(after) < 12):
                raise HTTPException(422, "`next` must be as the page before gave it")
            from_s = max(from_s, int(after))
        found: list[Opportunity[Any, Any]] = []
        room = _PAGE_BYTES // len(asked.geometry.model_dump_json())
        starts = starts_s(job, self._service, from_s, until_s)
        over_share: Answer | None = None
        for tries in count():
            if (start_s := next(starts, None)) is None:
                break
            is_full = len(found) >= min(limit, room, MAX_PER_PAGE) or tries >= _TRIES_PER_PAGE
            if (found and is_full) or has_left(request):
                return Success((found, Some(str(math.ceil(start_s)))))
            raw = timed(job, self._service, start_s, until_s)
            quote = await awaited(self._service.quote(raw, holder_of(request), DATED_WALL_S))
            if isinstance(quote, Quote):
                found.append(self._opportunity(router, asked, quote, request))
                from_s = quote.first_capture_s + _OVERFLIGHT_S
                starts = starts_s(job, self._service, from_s, until_s)
            elif not did_not_fit(quote):
                if not found:
                    raise Failure(quote)
                return Success((found, Some(str(math.ceil(start_s)))))
            elif quote.limit:
                over_share = quote
        if over_share and not found:
            raise Failure(over_share)
        return Success((found, Nothing))

    def _opportunity(
        self, router: ProductRouter, asked: OpportunityPayload, quote: Quote, request: Request
    ) -> Opportunity[Any, Any]:
        """Convert a dry run's `quote` into a STAPI opportunity, with a link that orders it.

        The opportunity's `datetime` is an interval that admission would accept, so a client can order it unchanged.
        """
        until_s = min(quote.start_s + quote.earliest_deadline_s, quote.due_s)
        span = date_of(self._service, quote.start_s), date_of(self._service, until_s)
        summary = PlanSummary(
            datetime=span,
            product_id=router.product.id,
            satellites=list(quote.satellites),
            first_capture=date_of(self._service, quote.first_capture_s),
            expected_delivery=date_of(self._service, quote.expected_s),
            likely_delivery_by=date_of(self._service, quote.likely_by_s or quote.expected_s),
        )
        order: Link = router.order_link(request, asked.model_copy(update={"datetime": span}))
        return Opportunity(geometry=asked.geometry, properties=summary, links=[order])
