"""The calls to the order desk: orders of any area, standing orders and webhooks."""

import glob
import io
import math
import zipfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import httpx
from msgspec.structs import asdict

from overfly.client.bodies import body_of
from overfly.client.connection import AnyPath, decoded, query_string, segment_of
from overfly.client.products import PRODUCT_SUFFIXES, Files, ProductCalls, files_for, write_whole
from overfly.client.vrt import VRT_SIGN, vrt_of
from overfly.model.errors import Gone, InputError, NoAnswer, NotRunning
from overfly.model.inputs.own_files import is_foreign
from overfly.model.jobs.job_format import product_file
from overfly.model.timeouts import HUNG_WALL_S
from overfly.orders.opportunity import Opportunities
from overfly.orders.order import (
    MAX_PER_PAGE,
    SIDECARS,
    USUAL_OPPORTUNITIES,
    AreaFile,
    OpportunityRequest,
    Order,
    OrderPage,
    OrderQuote,
    Part,
    StandingOrder,
)
from overfly.orders.recipes import DEFAULT_TERMS, Terms, new_key
from overfly.orders.webhook import Destinations, Subject, Webhook, WebhookRequest

T = TypeVar("T")
GIS_SUFFIXES = (".shp", ".gpkg", ".kml", ".kmz", ".zip")
_ORDERS, _STANDING, _WEBHOOKS, _DESTINATIONS = (
    "/v1/orders",
    "/v1/standing-orders",
    "/v1/webhooks",
    "/v1/webhook-destinations",
)


class PartsUnread(NoAnswer):
    """No site could send some parts of an order. The others have been downloaded."""

    def __init__(self, unread: dict[str, NoAnswer], results: dict[str, Any]) -> None:
        super().__init__(
            f"the other parts were downloaded, but not {', '.join(unread)}: {next(iter(unread.values()))}"
        )
        self.unread, self.results = unread, results
        """By their jobs' keys: why each of those parts was not sent, and the others' files or `Gone`."""


class OrderCalls(ProductCalls):
    """An `area` is decoded GeoJSON, a Shapely geometry, a box as (west, south, east, north), or the path of a
    GeoJSON, Shapefile, GeoPackage, KML or KMZ file.
    """

    def place_order(
        self,
        recipe: str,
        area: object,
        terms: Terms = DEFAULT_TERMS,
        *,
        width_km: float | None = None,
        resolution_m: float | None = None,
    ) -> Order:
        """Order an area of any shape, as one job for each of its parts. `width_km` makes a corridor of a line."""
        return self._place(Order, _ORDERS, recipe, _request(recipe, area, terms, width_km, resolution_m))

    def quote_parts(
        self,
        recipe: str,
        area: object,
        terms: Terms = DEFAULT_TERMS,
        *,
        width_km: float | None = None,
        resolution_m: float | None = None,
        schedule: str | None = None,
        starts: datetime | None = None,
        zone: str | None = None,
    ) -> OrderQuote:
        """Do a dry run of `place_order`, or with a `schedule` of `place_standing_order`."""
        timing = (
            {} if schedule is None else {"schedule": schedule, "starts": starts} | _zone_field(starts, zone)
        )
        body = body_of(_request(recipe, area, terms, width_km, resolution_m) | timing)
        return decoded(OrderQuote, self._call("POST", "/v1/order-quotes", body, read_s=2 * HUNG_WALL_S))

    def opportunities(
        self,
        area: object,
        terms: Terms = DEFAULT_TERMS,
        *,
        width_km: float | None = None,
        limit: int = USUAL_OPPORTUNITIES,
    ) -> Opportunities:
        """List when an area can next be seen, within the light, window and angle of `terms`. Nothing is reserved.

        To order one, give its `id` as the terms' `opportunity`.
        """
        fields = {
            name: it for name, it in asdict(terms).items() if name in OpportunityRequest.__struct_fields__
        }
        body = body_of(fields | area_field(area) | {"width_km": width_km, "limit": limit})
        return decoded(Opportunities, self._call("POST", "/v1/opportunities", body, read_s=2 * HUNG_WALL_S))

    def order_status(self, key: str) -> Order:
        return self._ask(Order, "GET", _at(_ORDERS, key))

    def orders(self, *, standing: str | None = None) -> Iterator[Order]:
        """Yield all orders, or the periods of one standing order, newest first."""
        after = None
        while True:
            page = self._ask(
                OrderPage,
                "GET",
                f"{_ORDERS}?{query_string(standing=standing, after=after, limit=MAX_PER_PAGE)}",
            )
            yield from page.orders
            if (after := page.next) is None:
                return

    def wait_for_order(
        self,
        key: str,
        *,
        timeout_s: float = math.inf,
        poll_s: float = 0.5,
        on_status: Callable[[Order], None] | None = None,
    ) -> Order:
        """Wait for an order to end, as `wait` does for a job."""
        return self._wait(Order, _at(_ORDERS, key), timeout_s, poll_s, on_status)

    def download_order(self, key: str, folder: AnyPath) -> list[Files]:
        """Download the parts that have been delivered so far, but for those that were deleted or have expired.

        A product that the folder has is not fetched again.
        """
        order = self.order_status(key)
        results = self.download_parts(order.parts, place_for(order, folder)).values()
        return [files for files in results if not isinstance(files, Gone)]

    def download_parts(self, parts: Iterable[Part], folder: AnyPath) -> dict[str, Files | Gone]:
        """Download the delivered ones of `parts`. Return each one's files, or why it has none, by its job's key.

        If no site can send a part, the others are downloaded before `NoAnswer` is raised.
        """
        keys = [part.job for part in parts if part.status == "delivered"]
        if len(keys) > 1 and Path(folder).suffix in PRODUCT_SUFFIXES:
            raise InputError(f"{folder}: is one file, and there are {len(keys)} parts; name a folder")
        return self._fetch_each(keys, lambda key: self.download(key, folder))

    def _fetch_each(self, keys: Iterable[str], fetch: Callable[[str], T]) -> dict[str, T | Gone]:
        """Fetch something of each job, so that none keeps the others back."""
        results, unread = dict[str, T | Gone](), dict[str, NoAnswer]()
        for key in keys:
            try:
                results[key] = fetch(key)
            except Gone as gone:
                results[key] = gone
            except NotRunning:
                raise
            except NoAnswer as error:
                self.status(key)  # If the fleet answers nothing, the next part would only wait as long.
                unread[key] = error
        if unread:
            raise PartsUnread(unread, results)
        return results

    def download_picture(
        self, order: Order, folder: AnyPath, parts: Sequence[Path] | None = None
    ) -> Path | None:
        """Write one picture of an order in parts, and return its file. Return None if it has no two parts to show.

        That is the product of the order's `joined` job, or else a VRT of the parts. Those are then downloaded too,
        unless `parts` names their files in the folder. It also shows the parts that only the folder still has.
        """
        folder, name = place_for(order, folder), f"{order.key}.joined"
        if order.joined and order.joined.status == "delivered":
            with suppress(Gone, NoAnswer):
                return self.download(order.joined.job, files_for(name, folder).product).product
        if parts is None:
            parts = [files.product for files in self.download_order(order.key, folder)]
        paths = {part.job: folder / product_file(part.job) for part in order.parts}
        fetched = set(parts)
        kept = (
            path
            for key, path in paths.items()
            if path not in fetched and path.with_suffix(".json").exists() and self._is_product(key, path)
        )
        parts = sorted([*parts, *kept])
        if len(parts) < 2 or (vrt := vrt_of(parts)) is None:
            return None
        if is_foreign(path := (folder / product_file(name)).with_suffix(".vrt"), VRT_SIGN):
            raise InputError(f"{path}: the order's picture would overwrite it; download to another folder")
        write_whole(path, vrt)
        return path

    def download_new(self, key: str, folder: AnyPath) -> list[Path]:
        """Download what is new since each pixel's last clear look, in a period of a standing `change`.

        Each delivered part that still has its product gives a GeoTIFF in `folder`, whose name ends in `.new.tif`.
        """
        if Path(folder).suffix in PRODUCT_SUFFIXES:
            raise InputError(f"{folder}: is one file; name a folder")
        parts = enumerate(self.order_status(key).parts, 1)
        numbers = {part.job: number for number, part in parts if part.status == "delivered"}

        def fetch(job: str) -> Path:
            path = files_for(f"{job}.new", folder).product
            target = f"{_at(_ORDERS, key)}/parts/{numbers[job]}/new"
            write_whole(path, self._call("GET", target, read_s=2 * HUNG_WALL_S).content)
            return path

        return [path for path in self._fetch_each(numbers, fetch).values() if not isinstance(path, Gone)]

    def cancel_order(self, key: str) -> Order:
        """Cancel every part that has not ended. Raises `Refused` if the order has already ended in another way."""
        return self._ask(Order, "DELETE", _at(_ORDERS, key))

    def expedite_order(self, key: str) -> Order:
        """As an operator, lift its owner's fair share for one urgent order that is under way."""
        return self._ask(Order, "POST", f"{_at(_ORDERS, key)}/expedite")

    def place_standing_order(
        self,
        recipe: str,
        area: object,
        schedule: str,
        terms: Terms = DEFAULT_TERMS,
        *,
        starts: datetime | None = None,
        zone: str | None = None,
        width_km: float | None = None,
        resolution_m: float | None = None,
    ) -> StandingOrder:
        """Order an area once in each period of an RRULE, such as "FREQ=DAILY;COUNT=7", which begins at `starts`.

        Its days and hours are those of `zone`, such as "Europe/Athens", or else of the time zone that `starts` has.
        """
        fields = _request(recipe, area, terms, width_km, resolution_m) | {
            "schedule": schedule,
            "starts": starts,
        }
        return self._place(StandingOrder, _STANDING, recipe, fields | _zone_field(starts, zone))

    def standing_order(self, key: str) -> StandingOrder:
        return self._ask(StandingOrder, "GET", _at(_STANDING, key))

    def standing_orders(self) -> list[StandingOrder]:
        return self._ask(list[StandingOrder], "GET", _STANDING)

    def edit_standing_order(self, key: str, *, area: object = None, **changes: object) -> StandingOrder:
        """Change a standing order from its next period on.

        `changes` may have `paused`, `schedule`, `starts`, `zone`, `width_km`, `resolution_m`, and any field of `Terms`.
        """
        fields = (
            changes
            | _zone_field(changes.get("starts"), changes.get("zone"))
            | ({} if area is None else area_field(area))
        )
        return self._ask(StandingOrder, "PATCH", _at(_STANDING, key), body_of(fields))

    def cancel_standing_order(self, key: str) -> StandingOrder:
        """Cancel a standing order, and those of its periods that are under way."""
        return self._ask(StandingOrder, "DELETE", _at(_STANDING, key))

    def set_webhook(self, name: str, url: str, about: Iterable[Subject] = ("job", "order")) -> Webhook:
        """Have `url` told of each of your jobs and orders that ends. The result has the `secret` that signs those."""
        return self._ask(Webhook, "PUT", _at(_WEBHOOKS, name), body_of(WebhookRequest(url, tuple(about))))

    def webhooks(self) -> list[Webhook]:
        return self._ask(list[Webhook], "GET", _WEBHOOKS)

    def remove_webhook(self, name: str, *, owner: str | None = None) -> None:
        """`owner` is needed if you and your team each have a webhook of this name."""
        self._delete(
            _WEBHOOKS,
            _at("", name) + ("" if owner is None else f"?{httpx.QueryParams(owner=owner)}"),
            list[Webhook],
            lambda hooks: any(it.name == name and owner in (None, it.owner) for it in hooks),
        )

    def webhook_destinations(self) -> tuple[str, ...]:
        return self._ask(Destinations, "GET", _DESTINATIONS).origins

    def set_webhook_destinations(self, origins: Iterable[str]) -> tuple[str, ...]:
        """Let webhooks go to these origins, such as "https://hooks.example.com", and no others. For operators."""
        wanted = tuple(origins)
        return self.edit_webhook_destinations(lambda _: wanted)

    def edit_webhook_destinations(self, edit: Callable[[tuple[str, ...]], Iterable[str]]) -> tuple[str, ...]:
        """Replace the origins by what `edit` makes of them. It is called again if another change comes between."""

        def body(read: httpx.Response) -> bytes:
            return body_of(Destinations(tuple(edit(decoded(Destinations, read).origins))))

        return decoded(Destinations, self._change("PUT", _DESTINATIONS, body=body)).origins

    def _place(self, kind: type[T], path: str, recipe: str, fields: dict[str, object]) -> T:
        key = new_key(recipe) if fields["key"] is None else fields["key"]
        try:
            return self._ask(kind, "POST", path, body_of(fields | {"key": key}))
        except NoAnswer as error:
            raise NoAnswer(
                f"{error} (it may have been placed: order it again with the key {key!r})"
            ) from error


def place_for(order: Order, to: AnyPath) -> Path:
    """Return where an order's parts go. If there are several, a file's name such as `flood.tif` gives `flood/`."""
    to = Path(to)
    return (
        to.with_name(to.stem.replace(".", "-"))
        if len(order.parts) > 1 and to.suffix in PRODUCT_SUFFIXES
        else to
    )


def _at(path: str, key: str) -> str:
    if not key:
        raise InputError("the key or name is empty")
    return f"{path}/{segment_of(key)}"


def _request(
    recipe: str, area: object, terms: Terms, width_km: float | None, resolution_m: float | None
) -> dict[str, object]:
    return (
        asdict(terms)
        | area_field(area)
        | {"recipe": recipe, "width_km": width_km, "resolution_m": resolution_m}
    )


def _zone_field(starts: object, zone: object) -> dict[str, object]:
    """JSON would keep only the offset of a time that has a named zone, and so lose its summer time."""
    if zone is None and isinstance(starts, datetime) and (clock := starts.tzinfo):
        zone = getattr(clock, "key", None) or getattr(clock, "zone", None)  # as in zoneinfo and pytz
        if zone is None and clock.utcoffset(None) is None:
            raise InputError("starts: its time zone has no name; give `zone` too, such as Europe/Athens")
    return {} if zone is None else {"zone": zone}


def area_field(area: object) -> dict[str, object]:
    """Return the field of a request that gives an area."""
    if isinstance(area, str | PathLike) and (path := Path(area)).suffix.lower() in GIS_SUFFIXES:
        try:
            return {"area_file": _packed(path)}
        except OSError as error:
            raise InputError(f"{error.filename}: {error.strerror}") from None
    from overfly.orders.areas import as_geojson  # loads GEOS, which most calls can do without

    return {"area": as_geojson(area)}


def _packed(path: Path) -> AreaFile:
    if path.suffix.lower() in (".zip", ".kmz"):
        return AreaFile("area.zip", path.read_bytes())
    files = {path.suffix.lower(): path}
    for other in sorted(path.parent.glob(f"{glob.escape(path.stem)}.*")):
        if other.stem == path.stem and other.suffix.lower() in SIDECARS[path.suffix.lower()]:
            files[other.suffix.lower()] = other
    with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
        for suffix, file in files.items():
            # Without its date, the same file makes the same order.
            archive.writestr(zipfile.ZipInfo("area" + suffix), file.read_bytes(), zipfile.ZIP_DEFLATED)
    return AreaFile("area.zip", packed.getvalue())
