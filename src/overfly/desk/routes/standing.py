"""Serves the calls about standing orders: place, list, status, edit, pause and cancel."""

from datetime import UTC, datetime

import msgspec
from fastapi import APIRouter, Request, Response
from msgspec.structs import replace

from overfly.api.description import Call
from overfly.api.guards.access import holder_of
from overfly.api.replies import as_json, refuse_other_parameters
from overfly.desk import progress, series
from overfly.desk.books import area_key
from overfly.desk.desk import Desk
from overfly.desk.periods import due_period, open_periods
from overfly.desk.routes import requests
from overfly.model import codec
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, Refused, Unavailable
from overfly.orders.order import Order, Period, StandingOrder, StandingRequest
from overfly.orders.parts import Cut
from overfly.orders.zones import UTC_OFFSET, is_offset, offset_of

MAX_STANDING_ORDERS = 100
CALLS = {
    "post /v1/standing-orders": Call(StandingOrder, (200, 201, 403, 409, 413, 422), StandingRequest),
    "get /v1/standing-orders": Call(list[StandingOrder], (200, 422)),
    "get /v1/standing-orders/{key}": Call(StandingOrder, (200, 403, 404)),
    "patch /v1/standing-orders/{key}": Call(StandingOrder, (200, 403, 404, 409, 413, 422), dict),
    "delete /v1/standing-orders/{key}": Call(StandingOrder, (200, 403, 404)),
}
_OF_THE_AREA = {"area", "area_file", "width_km"}


def standing_routes(desk: Desk) -> APIRouter:
    routes, books = APIRouter(prefix="/v1/standing-orders", tags=["standing orders"]), desk.books

    @routes.post("")
    async def place(request: Request) -> Response:
        """Order an area once in each period of a schedule. Each period becomes an order. Sending it again is safe."""
        asked, who = _read(await requests.fields_of(request)), holder_of(request)
        key, fingerprint = requests.identity_of(asked)
        await books.refresh()
        if old := requests.repeated(desk, StandingOrder, key, fingerprint, who):
            return as_json(200, old)
        cuts = await requests.cuts_of(desk, asked, terms := requests.terms_of(desk, asked), who)
        cuts = await requests.parts_on_terms(desk, asked.recipe, terms, cuts, who)
        now = await desk.ground.now()
        starts, first = await _beginning(desk, asked, now, who)
        new = StandingOrder(
            key,
            "paused" if asked.paused else "active",
            who.owner,
            asked.recipe,
            terms,
            fingerprint,
            now,
            asked.schedule,
            starts,
            first,
            width_km=asked.width_km,
            zone=_zone(asked),
            starts_offset=offset_of(starts),
        )
        await requests.require_waiting(request)
        while not (old := requests.repeated(desk, StandingOrder, key, fingerprint, who)):
            if (
                sum(it.owner == who.owner and not it.ended for it in books.all(StandingOrder))
                >= MAX_STANDING_ORDERS
            ):
                raise Refused(
                    f"you may have {MAX_STANDING_ORDERS} standing orders; cancel one, or put many sites in one"
                )
            if await books.swap((None, new), put={area_key(new): codec.encode(cuts)}, payer=who):
                return as_json(201, new)
        return as_json(200, old)

    @routes.get("")
    async def list_all(request: Request) -> Response:
        """List standing orders, newest first. An analyst gets only their own."""
        refuse_other_parameters(request, ())
        await books.refresh()
        shown = (it for it in books.all(StandingOrder) if holder_of(request).may_see(it))
        return as_json(200, sorted(shown, key=lambda standing: standing.created, reverse=True))

    @routes.get("/{key}")
    async def status(request: Request, key: str) -> Response:
        """Get a standing order. `GET /v1/orders?standing=KEY` lists its periods."""
        return as_json(200, await requests.find(desk, StandingOrder, key, request))

    @routes.patch("/{key}")
    async def edit(request: Request, key: str) -> Response:
        """Edit, pause or resume a standing order, from its next period on. Give only the fields that change."""
        changes, who = await requests.fields_of(request), holder_of(request)
        while True:
            old, now = await _up_to_date(desk, key, request)
            new, cuts = await _edited(desk, old, changes, now, who)
            put = {area_key(new): codec.encode(cuts)} if cuts and cuts != await books.area(old) else {}
            new = series.with_series(old, new, has_other_area=bool(put))
            await requests.require_waiting(request)
            if await books.swap((old, new), put=put, payer=who if put else None):
                return as_json(200, new)

    @routes.delete("/{key}")
    async def cancel(request: Request, key: str) -> Response:
        """Cancel a standing order, and those of its periods that are under way."""
        while True:
            old, now = await _up_to_date(desk, key, request)
            await requests.require_waiting(request)
            new = replace(old, status="cancelled", next=None, ended=old.ended or now)
            periods = (it for it in books.all(Order) if it.standing == old.key and not it.ended)
            by = holder_of(request).signature
            if await books.swap((old, new), *((order, progress.cancelling(order, by)) for order in periods)):
                return as_json(200, new)

    return routes


async def _up_to_date(desk: Desk, key: str, request: Request) -> tuple[StandingOrder, datetime]:
    """Return a standing order and the time, once each period that has opened by then has its order."""
    now = await desk.ground.now()
    while due_period(standing := await requests.find(desk, StandingOrder, key, request), now):
        await open_periods(desk, standing.key, now)
    return standing, now


def _read(fields: dict[str, object]) -> StandingRequest:
    if (asked := requests.read_as(StandingRequest, fields)).opportunity is not None:
        raise InputError("opportunity: comes only once, so a standing order cannot name one; leave it out")
    if asked.window:
        raise InputError("window: each period of a standing order is its own; leave it out")
    try:
        _ = asked.starts and asked.starts.astimezone(UTC)
    except OverflowError:
        raise InputError("starts: lies outside the years 1 to 9999 in UTC; give a nearer time") from None
    return asked


async def read_for_quote(
    desk: Desk, fields: dict[str, object], who: Principal
) -> tuple[StandingRequest, Period]:
    """Return the request for a standing order and its first period, if its schedule could be placed."""
    _, first = await _beginning(desk, asked := _read(fields), await desk.ground.now(), who)
    return asked, first


async def _beginning(
    desk: Desk, asked: StandingRequest, now: datetime, who: Principal
) -> tuple[datetime, Period]:
    starts = asked.starts or now.replace(second=0)
    return starts, await _first_period(
        desk, asked.schedule, starts, _zone(asked), now, who, may_have_begun=True
    )


def _zone(asked: StandingRequest) -> str:
    if asked.zone is not None:
        return asked.zone
    return offset_of(asked.starts) if asked.starts else UTC_OFFSET


async def _first_period(
    desk: Desk,
    schedule: str,
    starts: datetime,
    zone: str,
    now: datetime,
    who: Principal,
    *,
    may_have_begun: bool,
) -> Period:
    if first := await desk.worker.first_period(
        schedule, starts, now, who.name, may_have_begun=may_have_begun, zone=zone
    ):
        return first
    raise InputError(f"schedule: has no period left, since by this fleet's clock it is {now.isoformat()}")


async def _edited(
    desk: Desk, old: StandingOrder, changes: dict[str, object], now: datetime, who: Principal
) -> tuple[StandingOrder, list[Cut]]:
    """Return a standing order with `changes`, and its parts if those may change too."""
    if old.ended:
        raise Refused(f"standing order {old.key!r} cannot be changed: it is {old.status}")
    if changes.keys() & {"key", "recipe"}:
        raise InputError("a standing order keeps its `key` and its `recipe`; cancel it, and place another")
    if changes.keys() & _OF_THE_AREA == {"width_km"}:
        raise InputError("width_km: give the area again with its new width")
    kept = {
        "recipe": old.recipe,
        "schedule": old.schedule,
        "starts": old.starts_as_written,
        "zone": None if is_offset(old.zone) and changes.get("starts") else old.zone,
        "paused": old.status == "paused",
        "width_km": old.width_km,
        "pixel_m": None if "tile_mb" in changes else old.terms.pixel_m,
        "before_baseline": old.terms.before_baseline and "baseline_s" not in changes,
        "baseline_tiles": () if "baseline_s" in changes else old.terms.baseline_tiles,
    }
    asked = _read(msgspec.to_builtins(codec.known_fields(old.terms) | kept) | changes)
    terms = replace(old.terms, **codec.known_fields(requests.terms_of(desk, asked)))
    cuts = await requests.cuts_of(desk, asked, terms, who) if changes.keys() & _OF_THE_AREA else []
    if cuts or terms != old.terms:
        if not (ground := cuts or await desk.books.area(old)):
            raise Unavailable("this standing order has just ended; ask again")
        cuts = await requests.parts_on_terms(desk, old.recipe, terms, ground, who)
    new = replace(old, status="paused" if asked.paused else "active", terms=terms, width_km=asked.width_km)
    starts, zone = asked.starts or old.starts_as_written, _zone(asked)
    timed = replace(new, schedule=asked.schedule, starts=starts, starts_offset=offset_of(starts), zone=zone)
    if timed != new:
        first = await _first_period(desk, asked.schedule, starts, zone, now, who, may_have_begun=False)
        new = replace(timed, next=first)
    return new, cuts
