"""`overfly init`: writes a fleet and an area, so that a first order needs nothing but the wheel."""

import os
import shlex
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.demo import FLEETS
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.errors import InputError


def init(
    folder: Annotated[Path, typer.Argument(help="Where the two files go.")] = Path(), as_json: AsJson = False
) -> None:
    """Write a small fleet and an area to start from."""
    fleet, area = folder / "fleet.toml", folder / "harbour.geojson"
    for path in filter(os.path.lexists, (fleet, area)):
        raise InputError(f"{path}: is there already, and is never overwritten; name another folder")
    folder.mkdir(parents=True, exist_ok=True)
    fleet.write_bytes((FLEETS / "tutorial.toml").read_bytes())
    area.write_bytes((FLEETS / area.name).read_bytes())
    data = ["--data", str(folder / "data")]
    start = shlex.join(["overfly", "up", "--fleet", str(fleet), *data])
    order = shlex.join(
        ["overfly", "order", "mosaic", "--aoi", str(area), "--resolution", "10", *data, "--download", "out"]
    )
    show(
        {"fleet": str(fleet), "area": str(area)},
        f"Start the fleet, and then order from another terminal:\n  {start}\n  {order}",
        as_json,
    )
