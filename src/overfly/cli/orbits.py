"""Commands with which an operator changes a running fleet."""

from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import print_json, show
from overfly.cli.times import start_in
from overfly.model.almanac import Manoeuvre, OrbitsChanged
from overfly.model.times import mission_text

_NAMED = 10
_SOON = "+1800"
From = Annotated[
    str | None,
    typer.Option(
        "--from", help="A date, mission seconds, or a wait. Without it: +30m, or once all can hear."
    ),
]
DryRun = Annotated[bool, typer.Option("--dry-run", help="Only say what would be touched.")]


def update(
    address: FleetAddress,
    file: Annotated[
        Path, typer.Argument(help="TLEs, OMMs or OEMs of any of the satellites, or a fleet file (.toml).")
    ],
    start: From = None,
    dry_run: DryRun = False,
    as_json: AsJson = False,
) -> None:
    """Hand in new orbits. Only the jobs that lose a capture or a contact by them are planned again."""
    with address.connect() as client:
        epoch = client.epoch
        done = client.update_orbits(
            file, start_in(start or _SOON, client), dry_run=dry_run, may_wait=not start
        )
    show(done, _in_words(done, epoch, is_dry_run=dry_run), as_json)


def change(
    address: FleetAddress,
    file: Annotated[Path, typer.Argument(help="The whole new fleet file.")],
    start: From = None,
    dry_run: DryRun = False,
    as_json: AsJson = False,
) -> None:
    """Add or retire satellites and stations, or give them other hardware or orbits, while the fleet serves."""
    from overfly.runtime.cluster.credentials import CLUSTER
    from overfly.runtime.cluster.file import read_cluster

    path = address.data and address.data / CLUSTER
    places = read_cluster(path).places if path and path.exists() else {}
    with address.connect() as client:
        epoch = client.epoch
        done = client.change_fleet(
            file, start_in(start or _SOON, client), dry_run=dry_run, may_wait=not start, places=places
        )
    show(done, _in_words(done, epoch, is_dry_run=dry_run), as_json)


def _in_words(done: OrbitsChanged, epoch: datetime, *, is_dry_run: bool) -> str:
    parts = {
        "New orbits": done.satellites,
        "Joining": done.joining,
        "Leaving": done.leaving,
        "Other hardware": done.refitted,
    }
    lines = [f"Nothing in this file is new. The fleet stays at version {done.version}."]
    if any(parts.values()):
        lines = [
            f"Version {done.version} {'would hold' if is_dry_run else 'holds'} from {mission_text(epoch, done.from_s)}."
        ]
        lines += [f"  {what}: {_some(names)}" for what, names in parts.items() if names]
        lines += [f"  Jobs that lose something by it: {_some(done.jobs)}"]
    return "\n".join((*lines, *(_manoeuvre(one, epoch) for one in done.manoeuvres)))


def list_versions(address: FleetAddress, as_json: AsJson = False) -> None:
    """List the versions of the fleet."""
    with address.connect() as client:
        known, epoch = client.fleet_versions(), client.epoch
    if as_json:
        return print_json(known)
    print(f"The fleet's time is {mission_text(epoch, known.now_s)}.\n  Version 1 is the fleet file.")
    for one in known.versions:
        start = mission_text(epoch, one.from_s)
        print(f"  Version {one.version} holds from {start}. New orbits: {one.satellites}, by {one.by}.")
        if one.joining:
            print(f"    Joining: {_some(one.joining)}")
        if one.leaving:
            state = (
                "Draining" if one.settled_s is None else f"Retired from {mission_text(epoch, one.settled_s)}"
            )
            print(f"    {state}: {_some(one.leaving)}")
        if one.refitted:
            print(f"    Other hardware: {one.refitted}")
    for manoeuvre in known.manoeuvres:
        print(_manoeuvre(manoeuvre, epoch))


def _manoeuvre(one: Manoeuvre, epoch: datetime) -> str:
    return f"  Satellite {one.satellite} changes its orbit at {mission_text(epoch, one.from_s)}."


def _some(names: tuple[str, ...]) -> str:
    return f"{len(names)} ({', '.join(names[:_NAMED])}{', ...' * (len(names) > _NAMED)})" if names else "none"
