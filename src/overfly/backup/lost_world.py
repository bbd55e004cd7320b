"""Tells a restored fleet which world the lost one ran in, if its release kept that only in its hosts' folders.

The first leader can then see whether the restore has changed the fleet file: see `ground/sequencer/stops.py`.
"""

import math
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from overfly.ground.records.schema import LAST_FILE
from overfly.ground.sequencer.stops import LastFile
from overfly.model import codec
from overfly.model.decoding import UNDECODABLE
from overfly.model.file_description import WorldDescription
from overfly.model.fleet import Fleet
from overfly.runtime.cluster.host import STATUS
from overfly.runtime.launch.up import STATE
from overfly.runtime.migrations.descriptions import upgraded_world
from overfly.runtime.same_world import describe_file, describe_world


class _Stated(msgspec.Struct, frozen=True):
    world: WorldDescription
    mission_s: float = math.inf
    """Until when the host ran. A fleet of `overfly up` has one world for good."""


def lost_world_entry(nodes: Iterable[Path], fleet: Fleet, backed_up_s: float) -> dict[str, bytes]:
    """Return the record of the last fleet file, if the data folder of any of these `nodes` outlasted the backup."""
    stated = []
    for path in sorted({node.parent.parent.parent / name for node in nodes for name in (STATUS, STATE)}):
        with suppress(OSError, *UNDECODABLE):
            stated.append(msgspec.json.decode(path.read_bytes(), type=_Stated))
    if not stated or (last := max(stated, key=lambda one: one.mission_s)).mission_s < backed_up_s:
        return {}
    own = describe_file(fleet, describe_world(fleet))
    return {LAST_FILE: codec.encode(LastFile(replace(own, world=upgraded_world(last.world, own.world))))}
