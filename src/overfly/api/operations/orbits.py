"""Serves the calls with which operators give a running fleet new orbits, and list its versions."""

import asyncio
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

from fastapi import APIRouter, Request, Response
from msgspec import json, structs
from starlette.exceptions import HTTPException

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_http_errors, json_body, respond
from overfly.contacts.plan import ContactPlan
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.preconditions import ORBITS_VERSION
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import FleetVersion, OrbitsChanged
from overfly.model.fleets.element_file import parse_own_elements
from overfly.model.fleets.file_description import FileDescription
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.fleets.fleet_file import parse_fleet_alone
from overfly.model.fleets.new_orbits import (
    MOST_AHEAD_S,
    TEXT_BYTES,
    NewOrbits,
    require_same_files,
    require_same_rules,
)
from overfly.model.fleets.roster import RosterChange
from overfly.model.inputs.fields import convert
from overfly.model.jobs.job import Answer
from overfly.security.trust import require_free_names


def orbit_routes(service: OperatorService, contacts: ContactPlan, file: FileDescription | None) -> APIRouter:
    """The fleet of `contacts` is as its file has it, before any guard time is fitted to the clock's speed."""
    routes = APIRouter(prefix="/v1/orbits", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("")
    async def list_versions() -> Response:
        """List the versions of the fleet after the first, and give the mission time."""
        if isinstance(version := await awaited(service.version(ORBITS_VERSION)), Answer):
            return respond(version)
        return with_version(respond(await awaited(service.fleet_versions())), version)

    @routes.post("", status_code=201)
    async def update_orbits(request: Request) -> Response:
        """Hand in new orbits. The answer is 200 after a dry run, or if none is new, so the call is safe to repeat."""
        precondition, now_s = precondition_of(request, routes.prefix), service.now_s
        with as_http_errors():
            asked = convert(await json_body(request), NewOrbits, "body")
            if sum(len(text.encode()) for text in (asked.elements, asked.fleet) if text) > TEXT_BYTES:
                raise HTTPException(
                    413, f"the files may take {TEXT_BYTES} bytes at most; send less at a time"
                )
            from_s = now_s if asked.from_s is None else asked.from_s
            if from_s > now_s + MOST_AHEAD_S and not asked.version:
                raise InputError(f"from_s: is over a day away; give mission time, which is now {now_s:.0f} s")
            may_wait = not asked.version and (asked.may_wait or asked.from_s is None)
            fleet = contacts.fleet
            orbits, later, nodes, foreign = await asyncio.to_thread(
                read_orbits, asked, fleet, max(from_s, now_s), now_s if may_wait else None
            )
            if file is not None and asked.fleet is not None:
                require_same_files(asked.checksums, file.world, "fleet")
        if foreign:  # A satellite that has just joined must not be taken for one of them.
            if isinstance(known := await awaited(service.fleet_versions()), Answer):
                return respond(known)
            if any(node not in fleet.index for version in known.versions for node in version.joining):
                return respond(Answer(503, reason="this site has yet to hear of new nodes; ask again"))
        by = holder_of(request).signature
        answer = await awaited(
            service.change_orbits(
                FleetVersion.of(asked.version or 0, now_s, from_s, orbits, by, nodes),
                waiting_for(request),
                precondition,
                is_dry_run=asked.dry_run,
                may_wait=may_wait,
                give_up=asked.give_up,
                later=later,
            )
        )
        if not answer.body:
            return respond(answer)
        done = structs.replace(json.decode(answer.body, type=OrbitsChanged), foreign=foreign)
        return Response(json.encode(done), answer.code, media_type="application/json")

    return routes


class Orbits(NamedTuple):
    elements: tuple[Elements, ...]
    later: tuple[FleetVersion, ...] | None = None
    """For an ephemeris, a draft for each later segment."""
    nodes: RosterChange | None = None
    """For a whole fleet file, all its nodes."""
    foreign: int = 0
    """How many of the file's satellites are not in the fleet."""


def read_orbits(asked: NewOrbits, fleet: Fleet, from_s: float, since_s: float | None = None) -> Orbits:
    """Return the orbits that are handed in. Raise `InputError` if any part of them is wrong.

    An ephemeris is read from `since_s` if that is given, so that a manoeuvre before `from_s` keeps its time.
    """
    from overfly.orbits.oem import fit_oem, is_oem  # loads Skyfield, which every node would otherwise carry

    if asked.fleet is not None:
        new = parse_fleet_alone(asked.fleet, asked.elements or "")
        require_same_rules(new, fleet, "fleet")
        require_free_names(new.index.keys() - fleet.index.keys())
        return Orbits(new.satellites, nodes=RosterChange.listing(new, asked.places))
    if asked.elements is None:
        raise InputError("body: it has no orbits; give the text of a file as `elements` or as `fleet`")
    if is_oem(asked.elements):
        from_s = from_s if since_s is None else since_s
        fitted, others = fit_oem(asked.elements, "elements", fleet, from_s)
        first = tuple(fitted.pop(from_s, ()))
        later = tuple(FleetVersion.of(0, 0, s, [one]) for s in sorted(fitted) for one in fitted[s])
        return Orbits(first, later, foreign=len(others))
    own, start = {one.name for one in fleet.satellites}, fleet.epoch + timedelta(seconds=from_s)
    orbits, others = parse_own_elements(asked.elements, Path("elements"), start, own)
    return Orbits(orbits, foreign=len(others))
