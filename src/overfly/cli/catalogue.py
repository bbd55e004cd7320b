"""The command that finds products by place, time and cloud."""

from pathlib import Path
from typing import Annotated, Any

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.orders import Bbox, area_in
from overfly.cli.output import newest, printable, show
from overfly.cli.times import end_in, time_in


def search(
    address: FleetAddress,
    aoi: Annotated[
        Path | None, typer.Option(help="The area as GeoJSON, or - for standard input.", allow_dash=True)
    ] = None,
    bbox: Bbox = None,
    since: Annotated[str | None, typer.Option(metavar="TIME", help="Captured at this time or later.")] = None,
    until: Annotated[
        str | None, typer.Option(metavar="TIME", help="Captured by this time, or by the end of this day.")
    ] = None,
    max_cloud: Annotated[
        float | None, typer.Option(min=0, max=100, help="The most cloud, in per cent.")
    ] = None,
    recipe: Annotated[str | None, typer.Option(help="Only the products of this recipe.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=10**9, help="The most products to list.")] = 20,
    as_json: AsJson = False,
) -> None:
    """Find your products, the latest capture first. With --json, each is a STAC item."""
    area = area_in(aoi, bbox) if aoi or bbox else None
    first, last = time_in(since, "--since") if since else None, end_in(until, "--until") if until else None
    with address.connect() as client:
        found = client.search(area, since=first, until=last, max_cloud_percent=max_cloud, recipe=recipe)
        items = newest(found, limit)
    show(items, "\n".join(map(_line, items)) or "No products.", as_json)


def _line(item: dict[str, Any]) -> str:
    said, (west, south, *_) = item["properties"], item["bbox"]
    cloud = f"  {said['eo:cloud_cover']:.0f}% cloud" if "eo:cloud_cover" in said else ""
    return printable(
        f"{item['id']}  {item['collection']}  {said['datetime']}  from {west:.2f},{south:.2f}{cloud}"
    )
