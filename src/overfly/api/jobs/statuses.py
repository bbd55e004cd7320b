"""Answers status requests in a site's API process, because most requests are for a status.

It gives only two answers itself: the job's record, after a linearizable read that began after the request arrived, or
503 if that read fails. A request for a job that it does not find is passed to the site. Only the site can tell that
its archive is complete, so only the site answers 404. `archived` must find nothing while the archive is behind, since
it may lack a tombstone.
"""

from collections.abc import Callable

from starlette.exceptions import HTTPException
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api.replies import as_json, key_in, respond
from overfly.ground.network.calls import UNSURE
from overfly.ground.records.schema import HEAD, JOB, TOMBSTONE, UNLOGGED, decode_record, head_of
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import Records


def with_statuses(site: ASGIApp, records: Records, archived: Callable[[str], JobRecord | None]) -> ASGIApp:
    async def find(key: str) -> JobRecord | None:
        names = [HEAD, TOMBSTONE + key, JOB + key, UNLOGGED + key]
        head, tombstone, job, unlogged = await awaited(records.get_many(names))
        record = decode_record(entry.value) if (entry := tombstone or job) else archived(key)
        return None if unlogged or record is None else head_of(head).horizon.shown(record)

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        answer = site
        if (key := _key_asked_for(scope)) is not None:
            try:
                record = await find(key)
            except Unavailable:
                answer = respond(UNSURE)
            else:
                if record is not None and scope["holder"].may_see(record):
                    answer = as_json(200, record)
        await answer(scope, receive, send)

    return route


def _key_asked_for(scope: Scope) -> str | None:
    folder, _, segment = scope["path"].rpartition("/")
    try:
        return key_in(segment) if scope["method"] == "GET" and folder == "/v1/jobs" and segment else None
    except HTTPException:
        return None
