"""Converts a STAPI request to a job, and converts between dates and mission seconds."""

from collections.abc import Iterator
from datetime import datetime, timedelta
from operator import attrgetter
from typing import Literal

from fastapi import HTTPException, Request
from msgspec.structs import replace
from pydantic import Field
from stapi_pydantic import OpportunityPayload, OrderParameters, OrderPayload

from overfly.api.guards.access import holder_of
from overfly.api.guards.tries import LEFT
from overfly.api.replies import as_http_errors, retry_header
from overfly.api.stapi.filters import limits_in
from overfly.api.stapi.geometry import GeometryWorker
from overfly.ground.service.jobs import JobService
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, Answer, IfCloudy, Job
from overfly.model.jobs.job_format import MAX_DEADLINE_S, MAX_NOT_BEFORE_S, job_to_json
from overfly.model.jobs.refusals import holds_for_every_job
from overfly.orbits.light import allowed_spans
from overfly.orders.recipes import Terms, at_resolution, job_over
from overfly.orders.resolution import resolutions_m

FILTER = "stapi filter"
"""The ASGI scope key under which a request's CQL2 filter is kept."""
_EARLIEST, _LATEST = "1957-01-01T00:00:00Z", "9999-01-01T00:00:00Z"
_RESTART_S = 86_400
"""The most time between two starts that are tried. It is some hours less than the planner's horizon."""


class Failure(HTTPException):
    """An answer of ground control's that is no success."""

    def __init__(self, answer: Answer) -> None:
        super().__init__(answer.code, answer.reason, retry_header(answer))
        self.answer = answer


class Parameters(OrderParameters):
    key: str | None = Field(None, description="The order's id. With one, sending an order again is safe.")
    priority: Literal["routine", "urgent"] = "routine"
    if_cloudy: IfCloudy = Field(
        default="fail", description="What is done if `eo:cloud_cover` cannot be met in time."
    )
    resolution_m: float | None = Field(
        default=None, description="The size of the product's pixels, in metres."
    )


async def job_for(
    recipe: str,
    asked: OpportunityPayload | OrderPayload[Parameters],
    how: Parameters,
    request: Request,
    geometry: GeometryWorker,
    fleet: Fleet,
) -> Job:
    """Build the job that a STAPI order or opportunity search asks for, by applying `recipe` to its area.

    The job's start and deadline are left for `timed` to set, because they count from the moment of submission.
    """
    asked.filter = request.scope[FILTER]
    terms = Terms(key=how.key, priority=how.priority, if_cloudy=how.if_cloudy, **limits_in(asked.filter))
    with as_http_errors():
        if how.resolution_m is not None:
            terms = at_resolution(how.resolution_m, recipe, terms, resolutions_m(fleet))
        tiles = await geometry.tiles_of(asked.geometry.model_dump(mode="json"), holder_of(request).name)
        return job_over(tiles, recipe, terms)


def closed(interval: object) -> object:
    """Return an interval that has one open end with a date there, since the library reads no other.

    Those dates are fixed, so that an order is the same when it is sent again.
    """
    if not isinstance(interval, str):
        return interval
    match interval.split("/"):
        case ["" | "..", "" | ".."]:
            raise HTTPException(422, "`datetime` may be open at only one end; give its start or its end")
        case ["" | "..", end]:
            return f"{_EARLIEST}/{end}"
        case [start, "" | ".."]:
            return f"{start}/{_LATEST}"
    return interval


def check_dates(service: JobService, from_s: float, until_s: float) -> None:
    """Raise a 422 unless a job could start between two times."""
    now_s = service.now()
    if max(from_s, now_s) >= min(until_s, now_s + MAX_NOT_BEFORE_S):
        raise HTTPException(
            422,
            f"`datetime` must take in some of the next {MAX_NOT_BEFORE_S // 86_400} days, "
            f"and by this fleet's clock it is {date_of(service, now_s).isoformat()}",
        )


def has_left(request: Request) -> bool:
    """Return whether the client has hung up, so that a long search may end."""
    return bool((left := request.scope.get(LEFT)) and left.done)


def starts_s(job: Job, service: JobService, from_s: float, until_s: float) -> Iterator[float]:
    """Yield the times between two others at which `job` is worth starting. The first is the first daylight there.

    A plan reaches only so far beyond its start, so a job that does not fit from one of these may from the next. That
    is the next dawn, or a day later.
    """
    now_s = service.now()
    time_s, last_s = max(from_s, now_s), min(until_s, now_s + MAX_NOT_BEFORE_S)
    captures = [step for step in job.steps if step.op == CAPTURE]
    # The tiles of an order lie close together, so those at its edges have its first light.
    edges = {pick(captures, key=attrgetter(axis)) for pick in (min, max) for axis in ("lat", "lon")}
    while time_s < last_s:
        end_s = min(time_s + _RESTART_S, last_s)
        spans = (allowed_spans(capture, service.fleet.epoch, time_s, end_s) for capture in edges)
        start_s, *dawns_s = min((lit[:, 0].tolist() for lit in spans if len(lit)), default=[time_s])
        yield start_s
        time_s = dawns_s[0] if dawns_s else start_s + _RESTART_S


def timed(job: Job, service: JobService, start_s: float, until_s: float) -> dict[str, object]:
    """Return the JSON form of `job`, with the times that make it start at `start_s` and be due at `until_s`.

    Its captures get those as their window, since a repair may otherwise go past the deadline.
    """
    closes_s = min(until_s, seconds_of(service, datetime.fromisoformat(_LATEST)))
    opens, closes = (service.fleet.epoch + timedelta(seconds=time_s) for time_s in (start_s, closes_s))
    job = job.with_window((opens, closes))
    now_s = service.now()
    not_before_s = max(start_s - now_s, 0)
    # If the time has run out since the order came, the job is refused, and is not invalid.
    deadline_s = max(until_s - now_s - not_before_s, 1e-3)
    return job_to_json(
        replace(job, start="now", not_before_s=not_before_s, deadline_s=min(deadline_s, MAX_DEADLINE_S))
    )


def did_not_fit(answer: Answer) -> bool:
    """Return whether a job was refused for want of a plan or of a share, so that it may fit at another time."""
    return answer.is_refusal and not holds_for_every_job(answer.limit)


def date_of(service: JobService, time_s: float) -> datetime:
    return service.fleet.epoch + timedelta(seconds=round(time_s))


def seconds_of(service: JobService, date: datetime) -> float:
    return (date - service.fleet.epoch).total_seconds()
