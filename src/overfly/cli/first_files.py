"""`overfly init` and `overfly examples`: write the files that somebody who has only the wheel needs to start."""

import os
import shlex
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.demo import FLEETS, SHIPPED
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.errors import InputError


def init(
    folder: Annotated[Path, typer.Argument(help="Where the two files go.")] = Path(), as_json: AsJson = False
) -> None:
    """Write a small fleet and an area to start from."""
    fleet, area = folder / "fleet.toml", folder / "harbour.geojson"
    _copy({fleet: FLEETS / "tutorial.toml", area: FLEETS / area.name})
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


def examples(
    folder: Annotated[Path, typer.Argument(help="Where the two folders go.")] = Path(),
    as_json: AsJson = False,
) -> None:
    """Write the manual's example files to examples/, and the alert rules, dashboard and service file to deploy/."""
    sources = {folder / source.relative_to(SHIPPED): source for source in sorted(SHIPPED.glob("*/*"))}
    _copy({path: source for path, source in sources.items() if not _is_copy(path, source)})
    files = [str(path) for path in sources]
    show({"files": files}, "\n".join(files), as_json)


def _is_copy(path: Path, source: Path) -> bool:
    return path.is_file() and path.read_bytes() == source.read_bytes()


def _copy(sources: dict[Path, Path]) -> None:
    """Write each file from its source, or none of them if any is there already."""
    for path in filter(os.path.lexists, sources):
        raise InputError(f"{path}: is there already, and is never overwritten; name another folder")
    for path, source in sources.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(source.read_bytes())
