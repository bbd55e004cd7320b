"""`overfly order`: orders a product of a GeoJSON area, without the user having to write a job file."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.jobs import Download, DryRun, ThenWait, Timeout, place, read_json
from overfly.cli.options import AsJson, positive
from overfly.model.errors import InputError
from overfly.model.job_format import job_to_json
from overfly.orders.recipes import DEFAULT_TERMS, RECIPES, Terms, write_job

RecipeName = StrEnum("RecipeName", list(RECIPES))  # type: ignore[misc]
_RECIPES_HELP = " ".join(f"{name}: {recipe.description}" for name, recipe in RECIPES.items())


def order(
    address: FleetAddress,
    recipe: Annotated[RecipeName, typer.Argument(help=_RECIPES_HELP)],
    aoi: Annotated[Path, typer.Option(help="The area as GeoJSON, or - for standard input.", allow_dash=True)],
    then_wait: ThenWait = False,
    download: Download = None,
    dry_run: DryRun = False,
    key: Annotated[
        str | None, typer.Option(help="The job's key; by default a new one. With it, ordering again is safe.")
    ] = None,
    deadline: Annotated[
        float,
        typer.Option(callback=positive, help="Mission seconds from its start to its delivery, at most."),
    ] = DEFAULT_TERMS.deadline_s,
    not_before: Annotated[float, typer.Option(min=0, help="Start this many mission seconds from now.")] = 0,
    urgent: Annotated[bool, typer.Option("--urgent", help="Go ahead of routine jobs.")] = False,
    min_sun: Annotated[
        float | None, typer.Option(min=-90, max=90, help="Capture only with the sun this many degrees high.")
    ] = None,
    tile_mb: Annotated[
        float, typer.Option(callback=positive, help="The size of each capture.")
    ] = DEFAULT_TERMS.tile_mb,
    timeout: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """Order a product of an area. The area is cut into tiles of 20 km, and the steps come from a recipe."""
    terms = Terms(
        key=key,
        priority="urgent" if urgent else "routine",
        deadline_s=deadline,
        not_before_s=not_before,
        min_sun_elevation_deg=min_sun,
        tile_mb=tile_mb,
    )
    area = read_json(aoi, "examples/port.geojson")
    try:
        job = write_job(recipe.value, area, terms)
    except InputError as error:
        raise InputError(f"{aoi}: {error}") from None
    with address.connect() as client:
        place(client, job_to_json(job), dry_run, then_wait, download, timeout, as_json)
