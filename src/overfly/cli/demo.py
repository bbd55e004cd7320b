"""`overfly demo`: runs a fleet with churn for a few mission hours, checks the run, and saves its products."""

import os
import sys
from contextlib import redirect_stdout
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from overfly.cli.fleet import check, play
from overfly.cli.options import AsJson, Seed
from overfly.model.errors import InputError

EXAMPLES = Path(__file__).parents[3] / "examples"
KESTREL_CORES = 16
KESTREL_MEMORY_GB = 16
QUICKLOOKS = 24
CANDIDATES = 20
"""So many jobs are drawn for each that is played, since most are for places where it is night."""
CHURN_TAIL_HOURS = 1.5
"""How long churn continues after the last order, so that the last jobs also meet faults."""


class Preset(NamedTuple):
    fleet_file: str
    jobs: int
    hours: float
    max_tiles: int
    max_lat_deg: float
    deadline_s: float
    speed: float


KESTREL = Preset(
    "kestrel.toml", jobs=400, hours=1.5, max_tiles=12, max_lat_deg=78, deadline_s=10800, speed=120
)
SMALL = Preset("small.toml", jobs=60, hours=3, max_tiles=4, max_lat_deg=65, deadline_s=10800, speed=120)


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
    check(record, as_json)


def _fly(out: Path, small: bool | None, seed: int) -> Path:
    from overfly.model.fleet_file import load_fleet
    from overfly.runtime.launch.run import run
    from overfly.workloads.faults import write_faults
    from overfly.workloads.generate import in_daylight, make_churn, make_workload
    from overfly.workloads.scenario import Scenario
    from overfly.workloads.workload import write_workload

    preset = SMALL if (_machine_is_small() if small is None else small) else KESTREL
    fleet_path = EXAMPLES / preset.fleet_file
    if not fleet_path.is_file():
        raise InputError(f"{fleet_path} is missing; run `make demo` in a checkout of Overfly")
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
    workload = in_daylight(anywhere, fleet, preset.jobs)
    faults = make_churn(fleet, seed, preset.hours + CHURN_TAIL_HOURS)
    write_workload(workload_path, workload)
    write_faults(faults_path, faults)
    for earlier in (*products.glob("*.tif"), *products.glob("*.png")):
        earlier.unlink()

    print(
        f"{fleet.name}: {len(fleet.satellites)} satellites and {len(fleet.stations)} stations, "
        f"each its own process, at {preset.speed:g} times real time.\n"
        f"{len(workload)} jobs for places in daylight arrive in {preset.hours:g} hours, "
        f"and {len(faults)} satellites reboot or drop out. This takes about three minutes.\n",
        flush=True,
    )
    scenario = Scenario(fleet_path, workload_path, faults_path, out / "record", products)
    play(lambda on_status: run(scenario, preset.speed, on_status))
    pictures = _draw_quicklooks(products)
    print(f"{'Products':<10}{products}: GeoTIFFs, and {pictures} quick-look PNGs to open")
    print(f"{'Record':<10}{scenario.out}\n", flush=True)
    return scenario.out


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


def _draw_quicklooks(products: Path) -> int:
    from overfly.imaging.quicklook import quicklook

    paths = sorted(products.glob("*.tif"))[:QUICKLOOKS]
    for path in paths:
        path.with_suffix(".png").write_bytes(quicklook(path.read_bytes()))
    return len(paths)
