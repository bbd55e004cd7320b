"""`overfly demo`: runs a fleet with churn for a few mission hours, checks the run, and saves its products.

Most of its jobs are random, and so lie mostly at sea. A dozen are orders of real coasts, and those get pictures.
"""

import hashlib
import os
import sys
import tomllib
from contextlib import redirect_stdout
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer

from overfly.cli.fleet import check, play
from overfly.cli.options import AsJson, Seed
from overfly.model.errors import InputError
from overfly.model.inputs.own_files import refuse_taken

if TYPE_CHECKING:
    from overfly.workloads.workload import Submission

SHIPPED = Path(__file__).with_name("shipped")
"""Links to the files in the repository's `examples/` and `deploy/`, which a wheel holds as copies."""
FLEETS = SHIPPED / "examples"
_MARK = "demo.sha256"
"""This file marks a folder as the demo's, and has the checksum of the fleet file that the demo wrote there."""
KESTREL_CORES = 16
KESTREL_MEMORY_GB = 16
CANDIDATES = 20
"""So many jobs are drawn for each that is played, since most are for places where it is night."""
CHURN_TAIL_HOURS = 1.5
"""How long churn continues after the last order, so that the last jobs also meet faults."""
SEASON_S = 90 * 86_400
"""How far back the pictures of change look."""
SIGHTS = {
    "auckland-mosaic": (-36.84, 174.77),
    "sydney-mosaic": (-33.87, 151.2),
    "melbourne-mosaic": (-37.95, 144.85),
    "oahu-mosaic": (21.45, -157.95),
    "hobart-mosaic": (-42.95, 147.45),
    "tokyo-change": (35.55, 139.85),
    "suva-mosaic": (-18.05, 178.45),
    "kagoshima-mosaic": (31.55, 130.62),
    "perth-change": (-32.0, 115.85),
    "manila-mosaic": (14.5, 121.0),
    "bali-mosaic": (-8.65, 115.35),
    "hong-kong-change": (22.4, 114.05),
}
"""The latitude and longitude of each order that gets a picture, by its key, which ends in its recipe.

The demo begins at midnight UTC, when these places have daylight or soon will.
"""


class Preset(NamedTuple):
    fleet_file: str
    jobs: int
    hours: float
    max_tiles: int
    max_lat_deg: float
    deadline_s: float
    speed: float
    byte_scale: float
    """This is lower than in the fleet's file, for sharper pictures."""
    sight_km: float
    """The side of each area in `SIGHTS`."""


KESTREL = Preset(
    "kestrel.toml",
    jobs=400,
    hours=1.5,
    max_tiles=12,
    max_lat_deg=78,
    deadline_s=10800,
    speed=120,
    byte_scale=25_000,
    sight_km=59,
)
SMALL = KESTREL._replace(
    fleet_file="small.toml", jobs=60, hours=3, max_tiles=4, max_lat_deg=65, byte_scale=5000, sight_km=39
)


def demo(
    out: Annotated[Path, typer.Option(help="The folder for the record and products.")] = Path("out/demo"),
    small: Annotated[
        bool | None,
        typer.Option("--small/--kestrel", help="Which fleet. By default, what this machine can run."),
    ] = None,
    seed: Seed = 1,
    as_json: AsJson = False,
) -> None:
    """Run a fleet for a few mission hours on real processes, check the promises, and save products to look at."""
    with redirect_stdout(sys.stderr if as_json else sys.stdout):
        record = _fly(out, small, seed)
        sheet = _draw_pictures(out / "products")
    check(record, as_json)
    with redirect_stdout(sys.stderr if as_json else sys.stdout):
        print(f"\nOpen {sheet} for the pictures. Each is beside it too, with its GeoTIFF." if sheet else "")
        print(
            "To watch a fleet in the console, and order your own, start one. It prints the console's address:"
        )
        print(f"  overfly up --fleet {out / 'fleet.toml'} --data {out / 'fleet'}")


def _fly(out: Path, small: bool | None, seed: int) -> Path:
    from overfly.model.fleets.fleet_file import load_fleet
    from overfly.runtime.launch.run import run
    from overfly.workloads.faults import write_faults
    from overfly.workloads.generate import in_daylight, make_churn, make_workload
    from overfly.workloads.scenario import Scenario
    from overfly.workloads.workload import write_workload

    preset = SMALL if (_machine_is_small() if small is None else small) else KESTREL
    _take_over(out)
    fleet_path = _write_fleet(preset, out)
    fleet = load_fleet(fleet_path)
    workload_path, faults_path, products = out / "workload.jsonl", out / "churn.jsonl", out / "products"
    anywhere = make_workload(
        seed,
        CANDIDATES * preset.jobs,
        preset.hours,
        max_tiles=preset.max_tiles,
        max_lat_deg=preset.max_lat_deg,
        deadline_s=preset.deadline_s,
    )
    workload = in_daylight(anywhere, fleet, preset.jobs - len(SIGHTS))
    faults = make_churn(fleet, seed, preset.hours + CHURN_TAIL_HOURS)
    write_workload(workload_path, sorted(workload + _sightseeing(preset), key=lambda line: line.at_s))
    write_faults(faults_path, faults)

    print(
        f"{fleet.name}: {len(fleet.satellites)} satellites and {len(fleet.stations)} stations, "
        f"each its own process, at {preset.speed:g} times real time.\n"
        f"{len(workload)} jobs for places in daylight arrive in {preset.hours:g} hours, "
        f"and {len(faults)} satellites reboot or drop out. This takes about three minutes.\n",
        flush=True,
    )
    scenario = Scenario(fleet_path, workload_path, faults_path, out / "record", products)
    play(lambda on_status: run(scenario, preset.speed, on_status))
    print(f"{'Products':<10}{products}")
    print(f"{'Record':<10}{scenario.out}\n", flush=True)
    return scenario.out


def _take_over(out: Path) -> None:
    """Delete the products of an earlier demo in `out`. Raise `InputError` if the user's files are in the demo's way."""
    from overfly.model.jobs.job_format import key_of, product_file
    from overfly.workloads.workload import read_workload

    fleet_path, workload_path = out / "fleet.toml", out / "workload.jsonl"
    if not (out / _MARK).is_file():
        names = fleet_path.name, workload_path.name, "churn.jsonl", "products", "record"
        return refuse_taken(out, names, "demo", "--out")
    if fleet_path.exists() and _checksum(fleet_path) != (out / _MARK).read_text():
        raise InputError(
            f"{fleet_path}: has been changed since the demo wrote it; move it, or give --out a new folder"
        )
    keys = [key_of(line.job) for line in read_workload(workload_path)] if workload_path.exists() else []
    for name in (*map(product_file, filter(None, keys)), *(f"{key}.png" for key in (*SIGHTS, "all"))):
        (out / "products" / name).unlink(missing_ok=True)


def _checksum(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def _write_fleet(preset: Preset, out: Path) -> Path:
    import tomli_w

    fleet = tomllib.loads((FLEETS / preset.fleet_file).read_text())
    fleet.setdefault("overfly", {})["byte_scale"] = preset.byte_scale
    out.mkdir(parents=True, exist_ok=True)
    (out / "fleet.toml").write_text(tomli_w.dumps(fleet))
    (out / _MARK).write_text(_checksum(out / "fleet.toml"))
    return out / "fleet.toml"


def _sightseeing(preset: Preset) -> list["Submission"]:
    """Return the orders of `SIGHTS`, spread over the demo's hours."""
    import shapely
    from msgspec.structs import replace

    from overfly.imaging.grid import KM_PER_DEG, lon_stretch
    from overfly.model.jobs.job_format import job_to_json
    from overfly.orders.recipes import Terms, write_job
    from overfly.workloads.workload import Submission

    orders, tall = [], preset.sight_km / KM_PER_DEG / 2
    for number, (key, (lat, lon)) in enumerate(SIGHTS.items(), 1):
        wide = tall * lon_stretch(lat)
        area = shapely.box(lon - wide, lat - tall, lon + wide, lat + tall).__geo_interface__
        recipe, terms = key.rpartition("-")[2], Terms(key=key, deadline_s=preset.deadline_s)
        if recipe == "change":  # It keeps a twentieth of the pixels, so it is given more to begin with.
            terms = replace(terms, tile_mb=3 * terms.tile_mb, baseline_s=-SEASON_S)
        job = write_job(recipe, area, terms)
        orders.append(Submission(round(3600 * preset.hours * number / len(SIGHTS)), job_to_json(job)))
    return orders


def _machine_is_small() -> bool:
    import psutil

    cores = len(os.sched_getaffinity(0))
    memory_gb = psutil.virtual_memory().available / 1e9
    # A container sees the whole host, but may use only what its control group allows.
    match _cgroup_limit("cpu.max"):
        case [quota, period]:
            cores = min(cores, quota // period)
    for limit_bytes in _cgroup_limit("memory.max"):
        memory_gb = min(memory_gb, limit_bytes / 1e9)
    if cores >= KESTREL_CORES and memory_gb >= KESTREL_MEMORY_GB:
        return False
    print(
        f"This machine has {cores} cores and {memory_gb:.0f} GB free, and Kestrel wants {KESTREL_CORES} and "
        f"{KESTREL_MEMORY_GB}, so the demo flies a smaller fleet (--kestrel overrides this)."
    )
    return True


def _cgroup_limit(name: str) -> list[int]:
    """Return the numbers in a control group's limit file. The list is empty if the file is missing or says "max"."""
    try:
        return [int(word) for word in Path("/sys/fs/cgroup", name).read_text().split()]
    except (OSError, ValueError):
        return []


def _draw_pictures(products: Path) -> Path | None:
    """Draw each of the `SIGHTS` that was delivered, and return a picture of them all."""
    from overfly.imaging.quicklook import contact_sheet, quicklook

    paths = [path for key in SIGHTS if (path := products / f"{key}.tif").is_file()]
    pictures = {path.stem: quicklook(path.read_bytes()) for path in paths}
    if not pictures:
        return None
    for name, png in (pictures | {"all": contact_sheet(pictures)}).items():
        (products / f"{name}.png").write_bytes(png)
    return products / "all.png"
