"""Serves the state of the whole fleet: its nodes, their positions and contacts, and the leader's state estimate."""

import asyncio
import math
from functools import lru_cache

import msgspec
import numpy as np
from fastapi import APIRouter, Request, Response
from starlette.exceptions import HTTPException

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.right_clock import comes_to_know_the_time, refusal_for_clock
from overfly.api.replies import as_json, respond, respond_with_json
from overfly.contacts.plan import ContactPlan, ContactTable
from overfly.ground.site import SiteCore
from overfly.model.codec import decode_json
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import without_leavers
from overfly.model.operations.overview import Overview
from overfly.model.operations.status import troubles_in
from overfly.orbits.doubts import doubts, out_of_orbit, out_of_reach
from overfly.orbits.ephemeris import KNOT_S, Propagator
from overfly.orders.resolution import joinable, parts_mb, resolutions_m

INTERVAL_S = 600


def fleet_routes(site: SiteCore, contacts: ContactPlan) -> APIRouter:
    routes, fleet, host = APIRouter(prefix="/v1/fleet", tags=["operators"]), site.fleet, site.host
    propagator = lru_cache(maxsize=1)(lambda _nodes: Propagator(fleet, fleet.satellites, site.almanac))

    def clock() -> dict[str, float]:
        return {"now_s": host.now(), "speed": round(host.speed, 1)}

    @lru_cache(maxsize=4)
    def interval(number: int, _digest: int) -> asyncio.Task[bytes]:
        from_s = number * INTERVAL_S
        table = contacts.near(from_s).contacts
        return asyncio.create_task(asyncio.to_thread(encode_sky, propagator(len(fleet.names)), table, from_s))

    @lru_cache(maxsize=1)
    def doubts_in(hour: int, _digest: int) -> asyncio.Task[dict[str, list[str]]]:
        return asyncio.create_task(
            asyncio.to_thread(doubts_about, site.almanac.fleet_at(fleet, math.inf), hour * 3600)
        )

    @routes.get("")
    async def describe(request: Request) -> Response:
        """List the fleet's nodes, in the order by which the other calls number them. Any token may call this.

        A site that does not know the time gives null for `clock`, and for `retired` if that depends on the time.
        """
        knows_the_time = await comes_to_know_the_time(site.membership)
        retired = [node for node in fleet.retired if fleet.has_retired(node, host.now())]
        satellites = [satellite.name for satellite in fleet.satellites]
        nodes = {
            "name": fleet.name,
            "epoch": fleet.epoch,
            "satellites": satellites,
            "titles": fleet.titles,
            "stations": fleet.stations,
            "retired": retired if knows_the_time or not fleet.retired else None,
            "resolution_m": (usual_m := resolutions_m(fleet)),
            "part_mb": parts_mb(fleet, usual_m),
            "joinable": joinable(fleet, usual_m),
            "detectors": [op for op, cost in fleet.ops.items() if cost.yields == "detections"],
            "each_tile": fleet.each_tile,
            "parameters": {op: cost.parameters for op, cost in fleet.ops.items() if cost.parameters},
            "pool": fleet.policy.pool if fleet.can_merge else None,
        }
        lead = site.membership.lead
        here = {
            "site": host.name,
            "role": holder_of(request).role,
            "signed_in": holder_of(request).signature,
            "clock": clock() if knows_the_time else None,
            "interval_s": INTERVAL_S,
            "is_led": site.serving,
            "unheard_sites": site.membership.unheard(),
            "silent_hosts": sum(silence.until_s is None for silence in site.hosts.silences()),
            "refusing": "paused" if lead and lead.is_paused else "disk" if site.full_disks() else None,
        }
        return as_json(200, nodes | here)

    @routes.get("/clock")
    async def tell_time() -> Response:
        """Get the mission time and the speed of the clock. Any token may call this."""
        return await refusal_for_clock(site.membership) or as_json(200, clock())

    @routes.get("/troubles")
    async def troubles() -> Response:
        """Count the stations that are out of service, and say if the fleet is too slow. Any token may call this."""
        return as_json(200, troubles_in(await awaited(site.status.status())))

    @routes.get("/overview", dependencies=[OBSERVERS_TOO])
    async def overview() -> Response:
        """Get the nodes that are taken to be down, each node's telemetry age, and the fullest resources."""
        answer = await awaited(site.operators.overview())
        return respond_with_json(answer)

    @routes.get("/performance", dependencies=[OBSERVERS_TOO])
    async def performance() -> Response:
        """Get the declared and the observed figures of each op and each kind of link."""
        answer = await awaited(site.operators.overview())
        return (
            as_json(200, decode_json(answer.body, Overview).performance) if answer.body else respond(answer)
        )

    @routes.get("/doubts", dependencies=[OBSERVERS_TOO])
    async def list_doubts() -> Response:
        """Get the satellites whose orbits allow no contact in this hour, and each doubt about the orbits in words."""
        return as_json(200, await asyncio.shield(doubts_in(int(host.now() // 3600), site.almanac.digest)))

    @routes.get("/sky/{number}", dependencies=[OBSERVERS_TOO])
    async def sky(number: int) -> Response:
        """Get satellite positions and contacts for one ten-minute interval.

        Intervals are numbered from mission time 0, and `number` must be within two of the current one.
        """
        if number < 0 or abs(number - int(host.now() // INTERVAL_S)) > 2:
            raise HTTPException(
                404, f"that interval is not near: the present one is {host.now() // INTERVAL_S:.0f}"
            )
        return Response(
            await asyncio.shield(interval(number, site.almanac.digest)), media_type="application/json"
        )

    return routes


def encode_sky(propagator: Propagator, table: ContactTable, from_s: float) -> bytes:
    """Encode the positions and contacts of one interval as JSON.

    `km` has a row for each time, with three Earth-fixed coordinates for each satellite. A contact is two nodes, a
    start and an end.
    """
    times_s = from_s + np.arange(0.0, INTERVAL_S + 1, KNOT_S)
    km = propagator.positions_km(times_s).round().reshape(len(times_s), -1)
    rows = np.flatnonzero((table.end_s > from_s) & (table.start_s < from_s + INTERVAL_S))
    sender = np.searchsorted(table.first, rows, "right") - 1
    columns = np.stack([sender, table.peer[rows], table.start_s[rows], table.end_s[rows]], axis=1)
    contacts = columns[sender < table.peer[rows]].astype(np.int64)
    return msgspec.json.encode(
        {"from_s": from_s, "step_s": KNOT_S, "km": km.tolist(), "contacts": contacts.tolist()}
    )


def doubts_about(fleet: Fleet, time_s: float) -> dict[str, list[str]]:
    """List the satellites that can have no contact. No neighbour misses those, so the leader never finds them down."""
    fleet = without_leavers(fleet)
    return {
        "out_of_orbit": out_of_orbit(fleet, time_s),
        "out_of_reach": out_of_reach(fleet, time_s),
        "doubts": list(doubts(fleet, time_s)),
    }
