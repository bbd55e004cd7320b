"""`overfly op try`: runs a plug-in on a scene, without a fleet."""

import json
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from msgspec.structs import replace

from overfly.cli.demo import FLEETS
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.cli.parameters import Param, parameters_in
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import BUILT_IN_OPS, OpCost, SceneKeys
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.inputs.fields import convert, suggestion
from overfly.model.inputs.parameters import parameters_of

if TYPE_CHECKING:
    from overfly.imaging.scenes.scene import Scene


def try_(
    name: Annotated[str, typer.Argument(help="An installed plug-in.")],
    scene: Annotated[Path, typer.Argument(help="A GeoTIFF in colour.", exists=True, dir_okay=False)],
    param: Param = None,
    out: Annotated[Path | None, typer.Option("--out", "-o", help="Write the result to this file.")] = None,
    fleet: Annotated[
        Path | None, typer.Option(help="Hold it to this fleet file's entry, and read the scene as that says.")
    ] = None,
    pixels: Annotated[
        int, typer.Option(min=4096, max=2**28, help="Of a larger scene, take so many from the middle.")
    ] = 2**22,
    bands: Annotated[str | None, typer.Option(help="The file's bands, such as blue,green,red,nir.")] = None,
    scale: Annotated[float | None, typer.Option(help="A reflectance is a value times this.")] = None,
    offset: Annotated[float | None, typer.Option(help="This is then added.")] = None,
    as_json: AsJson = False,
) -> None:
    """Run a plug-in on a scene as a node would, and measure its cost on this machine for the fleet file."""
    from overfly.imaging.raster import Detections  # These load GDAL, which most commands can do without.
    from overfly.imaging.trial import sample_of, try_plug_in

    _require_plug_in(name)
    by_step = parameters_in(param, name)
    for step in by_step.keys() - {name}:
        raise InputError(f"--param: there is no step {step!r}; leave it out, since only {name} is run")
    if out and out.exists() and out.samefile(scene):
        raise InputError(f"--out: {out} is the scene itself; name another file")
    world = load_fleet(fleet or FLEETS / "small.toml")
    keys = convert(
        {"bands": bands and bands.split(","), "scale": scale, "offset": offset}, SceneKeys, "options"
    )
    opened, tables = _opened(scene, (*world.settings.scene, keys))
    sample = sample_of(opened, pixels)
    world = replace(world, scenes=(str(scene),), settings=replace(world.settings, scene=tables), weather=None)
    trial = try_plug_in(name, sample, parameters_of(by_step.get(name, {}), "--param"), world)
    if out:
        out.write_bytes(trial.product())

    result, grid, entry = trial.result, sample.grid, _entry_of(trial.cost)
    found = len(result.features) if isinstance(result, Detections) else None
    made = (
        f"{found:,} detections"
        if isinstance(result, Detections)
        else f"{result.grid.width} by {result.grid.height} pixels"
    )
    lines = (
        f"Read {grid.width} by {grid.height} pixels of {scene.name}: {opened}",
        f"Made {made} in {trial.took_s:.2g} s. For [op] in the fleet file:",
        _in_toml({name: entry})[2:-2],
    )
    figures = {
        "op": name,
        "took_s": trial.took_s,
        "input_mb": sample.pixels.nbytes / 1e6,
        "detections": found,
    }
    show(figures | {"entry": entry}, "\n".join(lines), as_json)


def _require_plug_in(name: str) -> None:
    from overfly.imaging.registry import GROUP, installed_plug_ins

    if name in BUILT_IN_OPS:
        raise InputError(f"{name} is built in; name a plug-in")
    if name not in (names := sorted(installed_plug_ins().names)):
        hint = f" ({suggestion(name, names)})" if names else ""
        raise InputError(
            f"no plug-in {name!r} is installed{hint}; install a package with that entry point in the group {GROUP}"
        )


def _opened(path: Path, tables: tuple[SceneKeys, ...]) -> "tuple[Scene, tuple[SceneKeys, ...]]":
    """Return a scene, and the tables by which it is read. A picture of 8 bits without a scale keeps its colours."""
    from overfly.imaging.scenes.scene import Scene, UnsettledScene, as_a_picture

    tables = (*as_a_picture(path), *tables)
    try:
        (scene := Scene(path, tables, str(path))).check_pixels()
    except UnsettledScene as error:
        options = re.sub(r"(?m)^(\w+) = ", r"  --\1 ", re.sub(r'[]["]|(?<=",) ', "", error.keys))
        raise InputError(
            f"{path} {error.trouble}. Add, with the values that are true of it:\n{options}"
        ) from None
    return scene, tables


def _entry_of(cost: OpCost) -> dict[str, object]:
    usual = msgspec.structs.asdict(OpCost(0, 0))
    return {key: value for key, value in msgspec.structs.asdict(cost).items() if value != usual[key]}


def _in_toml(value: object) -> str:
    if not isinstance(value, dict):
        return json.dumps(value, ensure_ascii=False)
    keys = (key if re.fullmatch(r"[\w-]+", key, re.ASCII) else _in_toml(key) for key in value)
    return (
        "{ "
        + ", ".join(f"{key} = {_in_toml(it)}" for key, it in zip(keys, value.values(), strict=True))
        + " }"
    )
