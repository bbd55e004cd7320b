"""Serves the snapshot and the archive that `overfly backup` reads. Any site can read them without the leader."""

import hashlib
from collections.abc import Awaitable

import msgspec
from fastapi import APIRouter, Request, Response
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OPERATORS_ONLY, holder_of
from overfly.api.replies import as_http_errors, as_json, json_body, respond
from overfly.ground.records.archive import DIGESTS_PER_READ
from overfly.ground.records.families import Part, prefixes_in
from overfly.ground.records.schema import (
    DIGEST,
    HEAD,
    JOBS_AND_HEAD,
    PAUSE,
    decode_record,
    digests_in,
    head_of,
    pause_of,
    read_all,
    unpack,
)
from overfly.ground.site import SiteCore
from overfly.model import codec
from overfly.model.calls.audit_log import TOPICS, count_in, count_key
from overfly.model.calls.backup import ArchiveDigest, BackupTaken, SavedJob, Snapshot
from overfly.model.calls.listing import Change
from overfly.model.errors import Unavailable
from overfly.model.fleets.numbering import Numbering
from overfly.model.jobs.job import Answer
from overfly.model.operations.outage import PlannedOutage
from overfly.security.tokens import Upgrade, hashes_in, no_upgrade


def backup_routes(site: SiteCore, fleet_id: str = "", upgrade: Upgrade = no_upgrade) -> APIRouter:
    routes = APIRouter(prefix="/v1/backup", tags=["operators"], dependencies=[OPERATORS_ONLY])

    @routes.get("")
    async def snapshot() -> Response:
        """Get the job records at one moment, with the planned outages and the hashes of the tokens."""
        return await awaited(_answer(_snapshot(site, fleet_id, upgrade)))

    @routes.get("/segments/{number}")
    async def segment(number: int) -> Response:
        """Get the jobs in one segment of the archive, counted from 1."""
        return await awaited(_answer(_segment(site, number)))

    @routes.get("/digests/{count}")
    async def digest(count: int) -> Response:
        """Get the digest of the archive's first so many segments, by which an increment knows its earlier backup."""
        return await awaited(_answer(_digest(site, count)))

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


async def _snapshot(site: SiteCore, fleet_id: str, upgrade: Upgrade = no_upgrade) -> Snapshot:
    """Return all that a backup has of the records, from a single read.

    So a job that is being archived is either in the snapshot or in a counted segment, and never in both or neither. And
    the audit trail, as far as it is counted, tells of just the changes that the snapshot shows.
    """
    prefixes = JOBS_AND_HEAD, *prefixes_in("outages", "tokens", "trail", "manifest", "desk", "versions")
    entries = {entry.key: entry for entry in await site.host.records.changed(prefixes, 0)}

    def values_in(part: Part) -> dict[str, bytes]:
        its = prefixes_in(part)
        return {key: entry.value for key, entry in entries.items() if key.startswith(its)}

    head, trail, tokens = head_of(entries.pop(HEAD, None)), values_in("trail"), values_in("tokens")
    jobs = [entry for key, entry in entries.items() if key.startswith(JOBS_AND_HEAD)]
    jobs.sort(key=lambda entry: entry.revision)
    return Snapshot(
        site.fleet.name,
        site.fleet.epoch,
        site.host.now(),
        head.count,
        tuple(Change(head.cursor(entry.revision), decode_record(entry.value)) for entry in jobs),
        tuple(codec.decode(value, PlannedOutage) for value in values_in("outages").values()),
        hashes_in({**tokens, **upgrade(tokens)}),
        pause_of(entries.get(PAUSE)),
        head.era,
        fleet_id,
        values_in("desk"),
        values_in("versions"),
        horizon=head.horizon,
        sites=len(site.fleet.sites),
        trail={topic: count_in(trail.get(count_key(topic))) for topic in TOPICS},
        numbering=Numbering.of(site.fleet),
        archive_sha256=await _digest_of_first(site, head.count),
    )


async def _digest(site: SiteCore, count: int) -> ArchiveDigest | Answer:
    head = head_of(await site.host.records.get(HEAD))
    if not 0 <= count <= head.count:
        return Answer(404, reason=f"there are no {count} segments; the archive has {head.count}")
    return ArchiveDigest(await _digest_of_first(site, count))


async def _digest_of_first(site: SiteCore, count: int) -> str:
    entries = read_all(site.host.records, DIGEST, DIGESTS_PER_READ)
    digests = digests_in([(entry.key, entry.value) async for entry in entries]) if count else {}
    first = [digests.get(number) for number in range(1, count + 1)]
    return hashlib.sha256(codec.encode_bare(first)).hexdigest()


async def _segment(site: SiteCore, number: int) -> list[SavedJob] | Answer:
    head = head_of(await site.host.records.get(HEAD))
    if not 1 <= number <= head.count:
        return Answer(404, reason=f"there is no segment {number}; the archive has {head.count}")
    await site.archive.follow(replace(head, count=number))
    segment = await site.archive.segment(number)
    return [SavedJob(filed.revision, unpack(filed.history)) for filed in segment.jobs]
