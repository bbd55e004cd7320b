"""Tells a restored fleet which world the lost one ran in, if its release kept that only in its hosts' folders.

The first leader can then see whether the restore has changed the fleet file: see `ground/sequencer/stops.py`.
That decides whether a refit holds. So if no folder tells, the operator has to.

The folder of `overfly up` also tells which ports the lost fleet had, even if they moved after the backup.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from overfly.ground.records.schema import LAST_FILE
from overfly.ground.sequencer.stops import LastFile
from overfly.ground.sequencer.version_records import versions_in
from overfly.model import codec
from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import InputError
from overfly.model.file_description import WorldDescription
from overfly.model.fleet import Fleet
from overfly.runtime.cluster.host import STATUS
from overfly.runtime.launch.up import STATE
from overfly.runtime.layout import Layout
from overfly.runtime.migrations.descriptions import upgraded_world
from overfly.runtime.same_world import describe_file, describe_world

T = TypeVar("T")


class _Stated(msgspec.Struct, frozen=True):
    world: WorldDescription
    mission_s: float = math.inf
    """Until when the host ran. A fleet of `overfly up` has one world for good."""


class _Ports(msgspec.Struct, frozen=True):
    layout: Layout
    former_ports: frozenset[int] = frozenset()


def lost_world_entry(
    records: Mapping[str, bytes],
    nodes: Iterable[Path],
    fleet: Fleet,
    backed_up_s: float,
    ran_on: Fleet | None,
) -> dict[str, bytes]:
    """Return the record of the last fleet file, if `records` lack it. This may raise `InputError`."""
    if LAST_FILE in records:
        return {}
    if world := describe_world(ran_on) if ran_on else _world_of(nodes, backed_up_s):
        own = describe_file(fleet, describe_world(fleet))
        return {LAST_FILE: codec.encode(LastFile(replace(own, world=upgraded_world(world, own.world))))}
    if any(version.nodes and version.nodes.refitted for version in versions_in(records, fleet)):
        raise InputError(
            "--ran-on: this backup has changes of hardware, which hold only if the fleet file is unchanged, and its "
            "release did not note that file; name the file that the lost fleet was started with, which may be this one"
        )
    return {}


def lost_ports(nodes: Iterable[Path]) -> set[int]:
    """Return the ports at which `overfly up` has served clients from the data folder of these nodes."""
    return {
        port for one in _states_of(nodes, _Ports, STATE) for port in one.former_ports | one.layout.api_ports
    }


def _states_of(nodes: Iterable[Path], kind: type[T], *names: str) -> Iterator[T]:
    for path in sorted({node.parent.parent.parent / name for node in nodes for name in names}):
        with suppress(OSError, *UNDECODABLE):
            yield msgspec.json.decode(path.read_bytes(), type=kind)


def _world_of(nodes: Iterable[Path], backed_up_s: float) -> WorldDescription | None:
    """Return the last world of these nodes' hosts, if the data folder of any outlasted the backup."""
    last = max(_states_of(nodes, _Stated, STATUS, STATE), key=lambda one: one.mission_s, default=None)
    return last.world if last and last.mission_s >= backed_up_s else None
