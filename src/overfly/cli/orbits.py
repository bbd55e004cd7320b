"""Commands with which an operator gives a running fleet new orbits."""

from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson, Start
from overfly.cli.output import print_json, show
from overfly.cli.times import start_in
from overfly.model.almanac import Manoeuvre

_NAMED = 10


def update(
    address: FleetAddress,
    file: Annotated[
        Path, typer.Argument(help="TLEs, OMMs or OEMs of any of the satellites, or a fleet file (.toml).")
    ],
    start: Start = "+1800",
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would be touched.")] = False,
    as_json: AsJson = False,
) -> None:
    """Hand in new orbits. Only the jobs that lose a capture or a contact by them are planned again."""
    with address.connect() as client:
        done = client.update_orbits(file, start_in(start, client), dry_run=dry_run)
    gives, lose = ("would give", "would lose") if dry_run else ("gives", "lose")
    text = f"None of these orbits is new. The fleet stays at version {done.version}."
    if done.satellites:
        text = (
            f"Version {done.version} {gives} new orbits from {done.from_s:.15g} s.\n"
            f"  Satellites: {_some(done.satellites)}\n  Jobs that {lose} a capture or a contact: {_some(done.jobs)}"
        )
    text = "\n".join((text, *map(_manoeuvre, done.manoeuvres)))
    show(done, text, as_json)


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
    for manoeuvre in known.manoeuvres:
        print(_manoeuvre(manoeuvre))


def _manoeuvre(one: Manoeuvre) -> str:
    return f"  Satellite {one.satellite} changes its orbit at {one.from_s:.15g} s."


def _some(names: tuple[str, ...]) -> str:
    return f"{len(names)} ({', '.join(names[:_NAMED])}{', ...' * (len(names) > _NAMED)})" if names else "none"
