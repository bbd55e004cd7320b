"""Commands with which an operator changes a running fleet."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import print_json, show
from overfly.cli.times import start_in
from overfly.model.calls.endpoints import ENDPOINTS
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Manoeuvre, OrbitsChanged

_NAMED = 10
_SOON = "+1800"
From = Annotated[
    str | None,
    typer.Option("--from", help="A date, mission seconds, or a wait. Without it: +30m."),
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
        done = client.update_orbits(
            file, start_in(start or _SOON, client), dry_run=dry_run, may_wait=not start
        )
    show(done, _in_words(done, is_dry_run=dry_run), as_json)


def change(
    address: FleetAddress,
    file: Annotated[Path, typer.Argument(help="The whole new fleet file.")],
    start: From = None,
    give_up: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE",
            help="Retire this leaving node without draining it. Data that only it holds is lost.",
        ),
    ] = None,
    at_next_start: Annotated[
        bool,
        typer.Option(
            "--at-next-start",
            help="Make a change that takes a stop, such as a new operation, at the next start of `overfly up`.",
        ),
    ] = False,
    dry_run: DryRun = False,
    as_json: AsJson = False,
) -> None:
    """Add or retire satellites and stations, or give them other hardware or orbits, while the fleet serves."""
    from overfly.runtime.cluster.credentials import CLUSTER
    from overfly.runtime.cluster.file import read_cluster

    if at_next_start:
        if address.data is None or start:
            raise InputError("--at-next-start: give the --data folder of `overfly up`, and no --from")
        return _change_at_next_start(file, address.data, give_up or (), dry_run, as_json)
    path = address.data and address.data / CLUSTER
    places = read_cluster(path).places if path and path.exists() else {}
    with address.connect() as client:
        done = client.change_fleet(
            file,
            start_in(start or _SOON, client),
            dry_run=dry_run,
            may_wait=not start,
            places=places,
            give_up=give_up or (),
        )
    lost = (
        f"\n  {node} {'would retire' if dry_run else 'retires'} without being drained."
        for node in give_up or ()
    )
    show(done, _in_words(done, is_dry_run=dry_run) + "".join(lost), as_json)


def _change_at_next_start(
    file: Path, data: Path, give_up: Sequence[str], dry_run: bool, as_json: bool
) -> None:
    from overfly.runtime.launch.up import change_at_next_start

    data = data.parent if data.name == ENDPOINTS else data
    said = change_at_next_start(file, data, give_up, is_dry_run=dry_run)
    parts = {"Joining": said.joining, "Leaving": said.leaving, "The file's hardware again": said.refitted}
    lines = [
        f"The next start on this file {'would change' if dry_run else 'changes'} the fleet: {said.differs}."
    ]
    lines += [f"  {what}: {_some(names)}" for what, names in parts.items() if names]
    lines += [] if dry_run else ["No job may be under way when the fleet stops for that."]
    unchanged = "A start on this file changes nothing that needs an idle fleet. The fleet's versions stay."
    show(said, "\n".join(lines) if said.differs else unchanged, as_json)


def _in_words(done: OrbitsChanged, *, is_dry_run: bool) -> str:
    parts = {
        "New orbits": done.satellites,
        "Joining": done.joining,
        "Leaving": done.leaving,
        "Other hardware": done.refitted,
    }
    lines = [f"Nothing in this file is new. The fleet stays at version {done.version}."]
    if any(parts.values()):
        lines = [
            f"Version {done.version} {'would hold' if is_dry_run else 'holds'} from {done.from_s:.15g} s."
        ]
        lines += [f"  {what}: {_some(names)}" for what, names in parts.items() if names]
        jobs = "not known; see `overfly incidents`" if done.are_jobs_unknown else _some(done.jobs)
        lines += [f"  Jobs that lose something by it: {jobs}"]
    if done.foreign:
        lines += [f"  Passed over, since they are not in the fleet: {done.foreign}"]
    return "\n".join((*lines, *map(_manoeuvre, done.manoeuvres)))


def list_versions(address: FleetAddress, as_json: AsJson = False) -> None:
    """List the versions of the fleet."""
    with address.connect() as client:
        known = client.fleet_versions()
    if as_json:
        return print_json(known)
    print(f"Mission time is {known.now_s:.0f} s.\n  Version 1 is the fleet file.")
    for one in known.versions:
        print(
            f"  Version {one.version} holds from {one.from_s:.15g} s. New orbits: {one.satellites}, by {one.by}."
        )
        if one.joining:
            print(f"    Joining: {_some(one.joining)}")
        if one.leaving:
            state = "Draining" if one.settled_s is None else f"Retired from {one.settled_s:.15g} s"
            print(f"    {state}: {_some(one.leaving)}")
        if one.refitted:
            print(f"    Other hardware: {one.refitted}")
    for manoeuvre in known.manoeuvres:
        print(_manoeuvre(manoeuvre))


def _manoeuvre(one: Manoeuvre) -> str:
    return f"  Satellite {one.satellite} changes its orbit at {one.from_s:.15g} s."


def _some(names: tuple[str, ...]) -> str:
    return f"{len(names)} ({', '.join(names[:_NAMED])}{', ...' * (len(names) > _NAMED)})" if names else "none"
