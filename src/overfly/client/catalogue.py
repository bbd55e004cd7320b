"""The calls that find products in the catalogue, and make links to them."""

from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

from overfly.client.bodies import body_of
from overfly.client.connection import Connection
from overfly.client.jobs import job_path
from overfly.model.calls.link import DEFAULT_VALID_S, Link, LinkRequest
from overfly.model.errors import Gone, InputError
from overfly.model.inputs.fields import suggestion
from overfly.orders.order import Order


class CatalogueCalls(Connection):
    def search(
        self,
        area: object = None,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        max_cloud_percent: float | None = None,
        recipe: str | None = None,
    ) -> Iterator[dict[str, Any]]:
        """Yield the STAC item of each of your products that meets every condition given, the latest capture first.

        `area` is a box as (west, south, east, north), decoded GeoJSON, a Shapely geometry or a GeoJSON file's path.
        """
        asked: dict[str, object] = {"limit": 100, "collections": recipe and [recipe]} | _place(area)
        if since or until:
            ends = (
                time.replace(tzinfo=time.tzinfo or UTC).isoformat() if time else ".."
                for time in (since, until)
            )
            asked["datetime"] = "/".join(ends)
        if max_cloud_percent is not None:
            asked["query"] = {"eo:cloud_cover": {"lte": max_cloud_percent}}
        while asked:
            page = self._ask(dict[str, Any], "POST", "/stac/search", body_of(asked))
            if recipe and not page["features"]:
                self._check_collection(recipe)
            yield from page["features"]
            asked = next((link["body"] for link in page["links"] if link["rel"] == "next"), {})

    def _check_collection(self, recipe: str) -> None:
        known = [it["id"] for it in self._ask(dict[str, Any], "GET", "/stac/collections")["collections"]]
        if recipe not in known:
            raise InputError(f"this fleet has no recipe {recipe!r}; {suggestion(recipe, known)}")

    def link(self, key: str, valid_s: float = DEFAULT_VALID_S) -> Link:
        """Return a link that opens a job's product without a token, for so many seconds of wall time."""
        return self._ask(Link, "POST", f"{job_path(key)}/links", body_of(LinkRequest(valid_s)))

    def order_links(self, order: Order, valid_s: float = DEFAULT_VALID_S) -> dict[str, Link]:
        """Return the link of an order's joined picture, or else of each part that has a product, by its job's key."""
        order.require_product()
        links = {}
        for parts in ((order.joined,) if order.joined else (), order.parts):
            for part in (part for part in parts if part.status == "delivered"):
                with suppress(Gone):
                    links[part.job] = self.link(part.job, valid_s)
            if links:
                return links
        raise Gone("every delivered part of this order has been deleted or has expired")


def _is_array(area: object) -> bool:
    """A column of GeoPandas has `tolist` too."""
    return hasattr(area, "tolist") and not hasattr(area, "__geo_interface__")


def _place(area: object) -> dict[str, object]:
    if area is None or isinstance(area, tuple | list) or _is_array(area):
        return {"bbox": area}
    import shapely  # loads GEOS, which most calls can do without

    from overfly.imaging.footprints import cut_at_antimeridian
    from overfly.orders.areas import as_geojson
    from overfly.orders.geojson import parts_of

    shapes = [cut_at_antimeridian(part) for part in parts_of(as_geojson(area))]
    return {"intersects": shapely.GeometryCollection(shapes).__geo_interface__}
