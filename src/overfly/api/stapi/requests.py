"""Converts a STAPI request to a job, and converts between dates and mission seconds."""

from datetime import datetime, timedelta
from typing import Literal

from fastapi import HTTPException, Request
from msgspec.structs import replace
from pydantic import Field
from stapi_pydantic import OpportunityPayload, OrderParameters, OrderPayload, Queryables

from overfly.api.replies import as_http_errors, retry_header
from overfly.api.stapi.geometry import GeometryWorker
from overfly.ground.service.jobs import JobService
from overfly.model.job import Answer, Job
from overfly.model.job_format import MAX_DEADLINE_S, MAX_NOT_BEFORE_S
from overfly.orders.recipes import Terms, job_over

SUN = "view:sun_elevation"
FILTER = "stapi filter"
"""The ASGI scope key under which a request's CQL2 filter is kept."""


class Constraints(Queryables):
    sun_elevation: float = Field(
        alias="view:sun_elevation",
        default=-90,
        ge=-90,
        le=90,
        description="At every capture. Only `>=` is taken.",
    )


class Parameters(OrderParameters):
    key: str | None = Field(None, description="The order's id. With one, sending an order again is safe.")
    priority: Literal["routine", "urgent"] = "routine"


def _min_sun_deg(cql2: object) -> float | None:
    match cql2:
        case {"op": ">=", "args": [{"property": name}, float(least) | int(least)]} if (
            name == SUN and -90 <= least <= 90 and cql2 == sun_filter(least)
        ):
            return least
        case _ if cql2 in (None, {}):
            return None
    raise HTTPException(422, f"the only `filter` that is understood has the form {sun_filter(10)}")


def sun_filter(min_deg: float) -> dict[str, object]:
    return {"op": ">=", "args": [{"property": SUN}, min_deg]}


async def job_for(
    recipe: str,
    asked: OpportunityPayload | OrderPayload[Parameters],
    how: Parameters,
    request: Request,
    geometry: GeometryWorker,
) -> Job:
    """Build the job that a STAPI order or opportunity search asks for, by applying `recipe` to its area.

    The job's start and deadline are left for `timed` to set, because they count from the moment of submission.
    """
    asked.filter = request.scope[FILTER]
    terms = Terms(key=how.key, priority=how.priority, min_sun_elevation_deg=_min_sun_deg(asked.filter))
    with as_http_errors():
        return job_over(await geometry.tiles_of(asked.geometry.model_dump(mode="json")), recipe, terms)


def timed(job: Job, service: JobService, from_s: float, until_s: float) -> Job:
    now_s = service.now()
    start_s = max(from_s, now_s)
    if until_s <= start_s or start_s - now_s > MAX_NOT_BEFORE_S:
        raise HTTPException(
            422,
            f"`datetime` must take in some of the next {MAX_NOT_BEFORE_S // 86_400} days, "
            f"and by this fleet's clock it is {date_of(service, now_s).isoformat()}",
        )
    return replace(job, not_before_s=start_s - now_s, deadline_s=min(until_s - start_s, MAX_DEADLINE_S))


def date_of(service: JobService, time_s: float) -> datetime:
    return service.fleet.epoch + timedelta(seconds=round(time_s))


def seconds_of(service: JobService, date: datetime) -> float:
    return (date - service.fleet.epoch).total_seconds()


def failure(answer: Answer) -> HTTPException:
    return HTTPException(answer.code, answer.reason, retry_header(answer))
