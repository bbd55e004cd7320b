"""Commands that run or simulate a fleet, and the command that checks a run's record."""

import sys
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from overfly.cli.exits import Exit
from overfly.cli.inputs import tell_inputs
from overfly.cli.options import AsJson, FleetFile, Seed, Speed, positive
from overfly.cli.output import print_json, show

if TYPE_CHECKING:
    from overfly.runs.summary import Summary
    from overfly.workloads.scenario import RunStatus

DEFAULT_SPEED = 120.0

Workload = Annotated[Path, typer.Option(help="The jobs and their times: JSON Lines, plain or .gz.")]
Faults = Annotated[Path | None, typer.Option(help="The faults to inject: JSON Lines.")]
Changes = Annotated[Path | None, typer.Option(help="The new orbits to hand in: JSON Lines.")]
Out = Annotated[Path, typer.Option(help="The folder for the run's record: new, empty, or an earlier record.")]
Products = Annotated[Path | None, typer.Option(help="A folder to keep the fetched products in.")]
# Previews show a job's first capture long before its product. They are off since a workload's jobs say for themselves
# whether they want them. Turn them on to measure a day in which all do. See `journal/previews.md`.
Previews = Annotated[bool, typer.Option("--previews", help="Ask for previews of every job's captures.")]
# The pool shortens the waits at crowded places. It is off since a workload's lines are jobs with captures of their own.
# Turn it on to play them as orders, as a fleet with `[ground]` would take them. See `journal/shared-tiles.md`.
Pool = Annotated[
    bool,
    typer.Option("--pool", help="Let jobs that crowd a place share tiles. Needs ground processors."),
]
# TLS encrypts the API and contacts; the gain is in security, and has no figure. It is off since a fleet on one
# machine talks only over loopback, where every peer proves itself anyway, and it took a small fleet 76.8 s of
# processor time against 63.9. Turn it on to try what a cluster does, which always has it. Kestrel was not measured
# with it. See `journal/security.md`.
Tls = Annotated[bool, typer.Option("--tls", help="Use TLS for the API and contacts, as a cluster does.")]


def run(
    fleet: FleetFile,
    workload: Workload,
    out: Out,
    faults: Faults = None,
    changes: Changes = None,
    speed: Speed = DEFAULT_SPEED,
    products: Products = None,
    previews: Previews = False,
    pool: Pool = False,
    tls: Tls = False,
    as_json: AsJson = False,
) -> None:
    """Play a workload on real processes, sockets and disks."""
    from overfly.runtime.launch.run import run as drive
    from overfly.workloads.scenario import Scenario

    _warn_of_stand_ins(fleet, tell_inputs(fleet).ops)
    _check_products(products, workload)
    with _to_play(workload, previews=previews) as played:
        scenario = Scenario(fleet, played, faults, out, products, changes, pool)
        play(lambda on_status: drive(scenario, speed, on_status, tls=tls), as_json=as_json)
    suggest_check(out)


def simulate(
    fleet: FleetFile,
    workload: Workload,
    out: Out,
    faults: Faults = None,
    changes: Changes = None,
    seed: Seed = 0,
    cores: Annotated[
        int | None,
        typer.Option(min=1, help="Use at most this many cores. The result is the same on any number."),
    ] = None,
    speed: Annotated[
        float | None,
        typer.Option(
            callback=lambda value: value if value is None else positive(value),
            help="Charge ground control for its work, as in a cluster with a clock this fast, to show overload.",
        ),
    ] = None,
    products: Products = None,
    previews: Previews = False,
    pool: Pool = False,
    as_json: AsJson = False,
) -> None:
    """Play a workload in a simulator, which runs the real node code on virtual time."""
    from overfly.compiling.pool import compile_missing
    from overfly.simulation.run import simulate as drive
    from overfly.workloads.scenario import Scenario

    _warn_of_stand_ins(fleet, tell_inputs(fleet).ops)
    _check_products(products, workload)
    compile_missing(lambda progress: typer.echo(progress, err=True), cores)
    with _to_play(workload, previews=previews) as played:
        scenario = Scenario(fleet, played, faults, out, products, changes, pool)
        play(lambda on_status: drive(scenario, seed, on_status, cores, speed), as_json=as_json)
    suggest_check(out)


def check(
    folder: Annotated[Path, typer.Argument(help="The --out folder of a run.")], as_json: AsJson = False
) -> None:
    """Check a run's record. Exits 0 only if every promise held."""
    import msgspec

    from overfly.audit.check import check as audit
    from overfly.audit.verdict import render

    verdict = audit(folder)
    show({"ok": verdict.ok, **msgspec.json.decode(msgspec.json.encode(verdict))}, render(verdict), as_json)
    if not verdict.ok:
        raise typer.Exit(Exit.FAILED)


def up(
    fleet: FleetFile,
    data: Annotated[
        Path, typer.Option(help="The folder for the nodes' disks. A fleet resumes from a used one.")
    ],
    speed: Speed = DEFAULT_SPEED,
    tls: Tls = False,
    new_token: Annotated[
        bool,
        typer.Option(
            "--new-token", help="Replace the first token, and end its links. Jobs and other tokens stay."
        ),
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Start a fleet that takes orders until Ctrl-C."""
    from overfly.model.calls.endpoints import ENDPOINTS, Endpoints
    from overfly.runtime.launch.up import up as drive

    def announce(endpoints: Endpoints) -> None:
        console = f"{endpoints.urls[-1]}/console/"  # the first site leads, and has enough to do
        if as_json:
            print_json({"urls": list(endpoints.urls), "console": console, "endpoints": str(data / ENDPOINTS)})
            return
        print(f"The fleet is up at speed {speed:g}. Any of its control sites answers:")
        print("".join(f"  {url}\n" for url in endpoints.urls), end="")
        print(f"The console is at {console}")
        print(f"The token is in {data / ENDPOINTS}. Ctrl-C stops the fleet. To order from it:")
        print(f"  overfly order mosaic --bbox 4,51.9,4.2,52 --data {data} --download out", flush=True)

    tell_inputs(fleet)
    drive(fleet, data, speed, announce, tls=tls, replaces_token=new_token)


def play(driver: Callable[[Callable[["RunStatus"], None]], "Summary"], *, as_json: bool = False) -> None:
    """Call `driver`, which runs a workload, while showing its progress. Then print the summary that it returns."""
    from overfly.cli import display

    with display.progress() as on_status:
        summary = driver(on_status)
    show(summary.to_json(), display.summary_text(summary), as_json)


def _to_play(workload: Path, *, previews: bool) -> AbstractContextManager[Path]:
    from overfly.workloads.workload import asking_for_previews

    return asking_for_previews(workload) if previews else nullcontext(workload)


def _check_products(products: Path | None, workload: Path) -> None:
    from overfly.model.inputs.own_files import refuse_foreign_products
    from overfly.model.jobs.job_format import key_of
    from overfly.workloads.workload import read_workload

    if products is not None:
        refuse_foreign_products(
            products, filter(None, (key_of(line.job) for line in read_workload(workload)))
        )


def _warn_of_stand_ins(fleet: Path, ops: Iterable[str]) -> None:
    from overfly.imaging.registry import not_installed

    if names := not_installed(ops):
        print(
            f"overfly: warning: {fleet}: no plug-in is installed for {', '.join(names)}, so a mosaic stands in. "
            "Times and sizes follow [op]; the pictures do not.",
            file=sys.stderr,
        )


def suggest_check(out: Path) -> None:
    print(f"To check the promises: overfly check {out}", file=sys.stderr)
