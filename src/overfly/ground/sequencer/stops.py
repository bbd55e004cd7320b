"""Keeps in the records what has to outlast the fleet file: what that file said, and which nodes have retired.

A stop is made with an edited copy of the latest fleet file. So if the world differs from that of the last leader,
the file has the last word on every node's hardware. But no file brings a retired node back.

The scenes and the weather that a file names can change with no edit of it. They alone make no stop.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.records.schema import LAST_FILE
from overfly.model import codec
from overfly.model.file_description import BY_FILE, FileDescription, WorldDescription, difference
from overfly.model.ports import SiteHost
from overfly.model.trail import AnyEntry

_MOST_KEYS_IN_TRAIL = 50
_OF_NAMED_FILES = ("overfly.imagery", "weather.grib")


class LastFile(codec.Extensible, frozen=True):
    described: FileDescription | None = None
    retired: tuple[str, ...] = ()
    """The nodes that left in versions which a stop has since ended."""


class Start(NamedTuple):
    """How a leader's fleet file differs from that of the leader before, and what it has to commit for that."""

    retired: tuple[str, ...] = ()
    put: Mapping[str, bytes] = {}
    acts: Sequence[AnyEntry] = ()
    is_after_stop: bool = False


def start_after(record: bytes | None, host: SiteHost, retired: Iterable[str]) -> Start:
    """`retired` has the leaving nodes of the ended versions that are still in the records."""
    last, own = codec.decode(record, LastFile) if record else LastFile(), host.fleet_file
    now = replace(last, described=own or last.described, retired=tuple(sorted({*last.retired, *retired})))
    start = Start(now.retired, {LAST_FILE: codec.encode(now)} if now != last else {})
    if own is None:
        return start
    earlier = last.described or replace(own, world=host.unrecorded_world or own.world)
    changed = difference(earlier.world | earlier.tuning, own.world | own.tuning, _MOST_KEYS_IN_TRAIL)
    acts = [AnyEntry(host.now(), BY_FILE, "fleet_changed", "fleet file", changed)] if changed else []
    return start._replace(is_after_stop=_as_written(earlier) != _as_written(own), acts=acts)


def _as_written(file: FileDescription) -> WorldDescription:
    return {key: "" if key.startswith(_OF_NAMED_FILES) else text for key, text in file.world.items()}
