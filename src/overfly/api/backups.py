"""Serves the snapshot and the archive that `overfly backup` reads. Any site can read them without the leader."""

from collections.abc import Awaitable

import msgspec
from fastapi import APIRouter, Request, Response
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.api.access import OPERATORS_ONLY, holder_of
from overfly.api.replies import as_http_errors, as_json, json_body, respond
from overfly.ground.estimation.outages import read_outages
from overfly.ground.network.calls import UNSURE
from overfly.ground.records.families import prefixes_in
from overfly.ground.records.schema import (
    HEAD,
    JOBS_AND_HEAD,
    PAUSE,
    decode_record,
    head_of,
    pause_of,
    read_all,
    unpack,
)
from overfly.ground.site import SiteCore
from overfly.model.backup import BackupTaken, SavedJob, Snapshot, TokenHash
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.job import Answer
from overfly.model.listing import Change
from overfly.security.tokens import Tokens


def backup_routes(site: SiteCore, tokens: Tokens, fleet_id: str = "") -> APIRouter:
    routes = APIRouter(prefix="/v1/backup", tags=["operators"], dependencies=[OPERATORS_ONLY])

    @routes.get("")
    async def snapshot() -> Response:
        """Get the job records at one moment, with the planned outages and the hashes of the tokens."""
        try:
            hashes = await tokens.hashes()
        except Unavailable:
            return respond(UNSURE)
        return await awaited(spawn(_answer(_snapshot(site, hashes, fleet_id))))

    @routes.get("/segments/{number}")
    async def segment(number: int) -> Response:
        """Get the jobs in one segment of the archive, counted from 1."""
        return await awaited(spawn(_answer(_segment(site, number))))

    @routes.post("/taken")
    async def taken(request: Request) -> Response:
        """Report a backup that has been verified, for the audit trail and for the metric of the last backup's age."""
        with as_http_errors():
            backup = msgspec.convert(await json_body(request), BackupTaken)
        answer = await awaited(site.operators.note_backup(backup.mission_s, holder_of(request)))
        return respond(backup if answer.code == 200 else answer)

    return routes


async def _answer(reading: Awaitable[object]) -> Response:
    try:
        found = await reading
    except Unavailable as error:
        return respond(Answer(503, reason=str(error)))
    return respond(found) if isinstance(found, Answer) else as_json(200, found)


async def _snapshot(site: SiteCore, tokens: tuple[TokenHash, ...], fleet_id: str) -> Snapshot:
    """Return a backup snapshot of the job records, the planned outages and `tokens`.

    The jobs and the archive's segment count come from a single read. So a job that is being archived is either in the
    snapshot or in a counted segment, and never in both or neither.
    """
    outages = tuple(await read_outages(site.host.records))
    pause = pause_of(await site.host.records.get(PAUSE))
    # One read of each prefix, since an order and its area are written together.
    desk = {it.key: it.value for p in prefixes_in("desk") for it in await site.host.records.changed(p, 0)}
    versions = {
        it.key: it.value for p in prefixes_in("versions") async for it in read_all(site.host.records, p)
    }
    entries = await site.host.records.changed(JOBS_AND_HEAD, 0)
    head = head_of(next((entry for entry in entries if entry.key == HEAD), None))
    jobs = tuple(
        Change(head.cursor(entry.revision), decode_record(entry.value))
        for entry in sorted(entries, key=lambda entry: entry.revision)
        if entry.key != HEAD
    )
    fleet, now_s = site.fleet, site.host.now()
    return Snapshot(
        fleet.name,
        fleet.epoch,
        now_s,
        head.count,
        jobs,
        outages,
        tokens,
        pause,
        head.era,
        fleet_id,
        desk,
        versions,
        horizon=head.horizon,
        sites=len(fleet.sites),
    )


async def _segment(site: SiteCore, number: int) -> list[SavedJob] | Answer:
    head = head_of(await site.host.records.get(HEAD))
    if not 1 <= number <= head.count:
        return Answer(404, reason=f"there is no segment {number}; the archive has {head.count}")
    await site.archive.follow(replace(head, count=number))
    segment = await site.archive.segment(number)
    return [SavedJob(filed.revision, unpack(filed.history)) for filed in segment.jobs]
