"""`overfly opportunities`: lists when an area can next be seen."""

import math
from typing import Annotated

import typer

from overfly.cli import orders
from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import printable, show
from overfly.cli.times import window_in
from overfly.model.inputs.times import date_text
from overfly.model.jobs.job_format import DAYLIGHT_DEG
from overfly.orders.opportunity import Opportunities
from overfly.orders.order import MAX_OPPORTUNITIES, USUAL_OPPORTUNITIES
from overfly.orders.recipes import Terms


def opportunities(
    address: FleetAddress,
    aoi: orders.Aoi = None,
    bbox: orders.Bbox = None,
    width_km: orders.Width = None,
    min_sun: orders.MinSun = DAYLIGHT_DEG,
    any_light: orders.AnyLight = False,
    window: orders.Window = None,
    max_off_nadir: orders.MaxOffNadir = None,
    max_cloud: Annotated[
        float | None, typer.Option(min=0, max=100, help="Count more cloud than this as cloudy, in per cent.")
    ] = None,
    limit: Annotated[
        int, typer.Option(min=1, max=MAX_OPPORTUNITIES, help="The most opportunities to list.")
    ] = USUAL_OPPORTUNITIES,
    as_json: AsJson = False,
) -> None:
    """List when an area can next be seen, by which satellite, at what angles and with what chance of cloud.

    `overfly order --opportunity ID` orders one of them. Nothing is reserved.
    """
    terms = Terms(
        min_sun_elevation_deg=None if any_light else min_sun,
        window=None if window is None else window_in(window),
        max_off_nadir_deg=max_off_nadir,
        max_cloud_percent=max_cloud,
    )
    area = orders.area_in(aoi, bbox)
    with address.connect() as client:
        found = client.opportunities(area, terms, width_km=width_km, limit=limit)
    none = f"No satellite can see it on these terms until {date_text(found.until)}; --window looks further."
    show(found, _table(found) if found.opportunities else none, as_json)


def _table(found: Opportunities) -> str:
    rows = [
        ("FROM", "FOR", "SATELLITE", "OFF NADIR", "IN VIEW", f"OVER {found.cloudy_percent:g}% CLOUD", "ID")
    ]
    rows += [
        (
            date_text(it.start),
            f"{(it.end - it.start).total_seconds():.0f} s",
            it.satellite,
            f"{it.off_nadir_deg:.0f} to {it.steepest_deg:.0f} deg",
            f"{math.floor(100 * it.share_in_view)}%",
            "no forecast" if it.cloudy_chance is None else f"{it.cloudy_chance:.0%} chance",
            it.id,
        )
        for it in found.opportunities
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(printable("  ".join(map(str.ljust, row, widths)).rstrip()) for row in rows)
