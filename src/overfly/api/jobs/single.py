"""Serves the API calls about one job: submit, status, product, cancel, dry run and history."""

from collections.abc import Callable
from functools import partial

from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
from overfly.api.guards.tries import GRANT, try_of
from overfly.api.guards.waiting import waiting_for
from overfly.api.on_behalf import BY_DESK
from overfly.api.products.downloads import ONE_PART, SENDS_ITSELF, WHEREABOUTS, send_product
from overfly.api.replies import json_body, key_in, respond
from overfly.ground.network.calls import UNSURE
from overfly.ground.service.jobs import JobService
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.events.jobs import DeskAnswered, DeskAsks
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.jobs.job_format import key_of


def job_routes(service: JobService) -> APIRouter:
    routes = APIRouter(tags=["jobs"])

    @routes.post("/v1/jobs")
    async def submit(request: Request) -> Response:
        """Submit a job. Sending the same job again is safe. With each try, the header `Overfly-Waited` may give the
        seconds since the first.
        """
        job, who = await json_body(request), holder_of(request)
        this_try = try_of(request)
        ask = partial(service.submit, job, who, waiting_for(request), this_try)
        answer = await _answer(request, service, ask, DeskAsks(key_of(job) or "", "submit", job))
        response = respond(answer)
        if answer.grant and this_try.has_credit:
            response.headers[GRANT] = codec.encode(answer.grant).hex()
        return response

    @routes.post("/v1/quotes")
    async def dry_run(request: Request) -> Response:
        """Ask whether a job fits, and when its product would arrive. Nothing is reserved."""
        job, rehearsed = await json_body(request), request.scope.get("rehearsed")
        return respond(await awaited(service.quote(job, holder_of(request), rehearsed=rehearsed)))

    @routes.get("/v1/jobs/{key}")
    async def status(request: Request, key: str) -> Response:
        """Get a job's record. Its status never moves backward, whichever site is asked."""
        return respond(await awaited(service.status(key_in(key), holder_of(request))))

    @routes.get("/v1/jobs/{key}/product")
    async def product(request: Request, key: str) -> Response:
        """Get the product of a delivered job, or one `Range` of it."""
        answer = await awaited(service.product(key_in(key), holder_of(request)))
        if answer.code != 200 or (record := answer.record) is None or (delivery := record.delivery) is None:
            return respond(answer)
        if request.scope.get(SENDS_ITSELF) and (where := service.whereabouts(record)):
            return Response(codec.encode(where), media_type=WHEREABOUTS)
        if (index := request.scope.get(ONE_PART)) is not None:
            part = await awaited(service.part(record, index))
            return (
                respond(UNSURE) if part is None else Response(part, headers={"ETag": f'"{delivery.sha256}"'})
            )
        try:
            return await send_product(lambda i: awaited(service.part(record, i)), delivery, request.headers)
        except Unavailable:
            return respond(await awaited(service.why_no_product(record)))

    @routes.get("/v1/jobs/{key}/history")
    async def history(
        request: Request, key: str, or_captures: bool = False, only_captures: bool = False
    ) -> Response:
        """Get a job's history: the job as submitted, its latest plan, when each step ended, and why the plan
        changed. A job that has expired answers 410, or with `or_captures` only where and when it captured.
        With `only_captures` that is all that any job answers, and it includes the captures of the products it read.
        """
        if only_captures:
            return respond(await awaited(service.captures(key_in(key), holder_of(request))))
        return respond(
            await awaited(service.history(key_in(key), holder_of(request), or_captures=or_captures))
        )

    @routes.delete("/v1/jobs/{key}")
    async def cancel(request: Request, key: str) -> Response:
        """Cancel a job that has not ended."""
        ask = partial(service.cancel, key_in(key), holder_of(request), waiting_for(request))
        return respond(await _answer(request, service, ask, DeskAsks(key_in(key), "cancel")))

    return routes


async def _answer(
    request: Request, service: JobService, ask: Callable[[], Future[Answer]], asks: DeskAsks
) -> Answer:
    """Make a call that changes a job. The desk's are logged, so that `overfly check` can judge its jobs."""
    if not request.scope.get(BY_DESK):
        return await awaited(ask())
    asked_s = service.now()
    service.log(asks)
    answer = await awaited(ask())
    service.log(DeskAnswered(asks.job, asked_s, answer.code))
    return answer
