"""Starts of a simulated fleet on one fleet file or another, with or without an operator's command."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any
from unittest.mock import patch

from overfly.contacts.notices import COMMITTED, RESTORED, Notice, NoticeFile, install_for_other_file
from overfly.dtn.almanac_keeper import AlmanacKeeper
from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.fleet.version_records import writes_for
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.file_description import FileDescription
from overfly.model.fleets.fleet import Fleet
from overfly.runtime.migrations.versions import upgraded_versions
from overfly.runtime.same_world import describe_file, describe_world
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage

_STATED_S = count(1)


def described(file: Fleet, **more: str) -> FileDescription:
    return describe_file(file, describe_world(file) | more)


def stated(file: Fleet, **more: str) -> FileDescription:
    """Return the file as hosts have it after `overfly cluster update --fleet` or `fleet change --at-next-start`."""
    return describe_file(file, describe_world(file) | more, next(_STATED_S))


@contextmanager
def hosts_with(file: FileDescription | None) -> Iterator[None]:
    """Have the sites go by `file`, and open old records as real ones do."""

    def upgraded(machine: Machine, *given: Any) -> dict[str, bytes]:
        return upgraded_versions(*given, machine.now())

    with patch.multiple(Machine, fleet_file=file, upgraded_versions=upgraded):
        yield


def start_on(stage: Stage, file: FileDescription | None) -> None:
    with hosts_with(file):
        stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
        stage.until("elected")
        stage.run(300)


def leave_records(stage: Stage, file: Fleet, *versions: FleetVersion) -> None:
    """Write these versions for `file` as a release did that recorded nothing else of the fleet."""
    put, _ = writes_for(FleetUpdates(file, Almanac()), FleetUpdates(file, Almanac(versions)))
    stage.world.cluster.commit({}, put, ())


def change_from(stage: Stage, file: Fleet, *versions: FleetVersion) -> None:
    """Give the command for the stage's own file to a fleet that ran on `file` with these versions, and start it."""
    leave_records(stage, file, *versions)
    start_on(stage, stated(stage.world.fleet.first))


def installed(folder: Path, last: Notice, fleet: Fleet, now_s: float) -> tuple[FleetVersion, ...]:
    """Return what a host gives its satellites with the file of `fleet`, if `last` is the last that a leader told it."""
    NoticeFile(folder / COMMITTED, fleet).write(last)
    install_for_other_file(folder, fleet, now_s)
    return NoticeFile(folder / RESTORED, fleet).read().versions


@contextmanager
def satellites_with(folder: Path, last: Notice, fleet: Fleet) -> Iterator[None]:
    """Have each satellite that starts meanwhile get what its host has `installed`."""
    load, start = AlmanacKeeper.load, Machine.__init__
    machines: list[Machine] = []

    def note_start(machine: Machine, *given: Any, **named: Any) -> None:
        start(machine, *given, **named)
        machines.append(machine)

    def load_installed(keeper: AlmanacKeeper, **named: bool) -> None:
        if not fleet.is_station(machines[-1].name):
            keeper.installed = installed(folder, last, fleet, machines[-1].now())
        load(keeper, **named)

    with patch.object(AlmanacKeeper, "load", load_installed), patch.object(Machine, "__init__", note_start):
        yield
