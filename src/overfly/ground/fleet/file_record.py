"""Keeps in the records which fleet file the fleet runs on, and takes another only on an operator's word.

A start by itself changes nothing. A leader whose host has a file of another world than the recorded one does not lead,
unless an operator has *stated* that file since the recorded one was. A stated file is the whole fleet, as one that is
handed in is: it has the last word on every node and its hardware. But it brings no retired node back, and undoes no
update of an orbit whose elements it only repeats.

A restore records its file too, but takes no version back that still applies to that file.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.fleet.version_records import (
    ended_keys,
    joined_in,
    kept_from,
    outlook_in,
    retired_in,
    waiting_entry,
)
from overfly.ground.records.schema import LAST_FILE
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.fleets.file_description import BY_FILE, FileDescription, difference
from overfly.model.fleets.fleet import Fleet

_MOST_KEYS_IN_TRAIL = 50


class LastFile(codec.Extensible, frozen=True):
    described: FileDescription | None = None
    retired: tuple[str, ...] = ()
    """The nodes that left in the versions of earlier files, or that a stated file has left out."""


class Start(NamedTuple):
    """What becomes of the records of the fleet when it goes on with a file."""

    records: Mapping[str, bytes] = {}
    acts: Sequence[AnyEntry] = ()
    retired: tuple[str, ...] = ()
    is_change: bool = False
    """Whether the file is a stated one, which the records have yet to take."""


def last_file_in(records: Mapping[str, bytes]) -> LastFile:
    return codec.decode(records[LAST_FILE], LastFile) if LAST_FILE in records else LastFile()


def unstated_change(records: Mapping[str, bytes], file: FileDescription | None) -> str | None:
    """Return how `file` differs from the recorded one, unless an operator has stated it since."""
    last = last_file_in(records).described
    if file is None or last is None or file.stated_s > last.stated_s:
        return None
    return difference(last.world, file.world)


def start_on(records: Mapping[str, bytes], fleet: Fleet, file: FileDescription | None, now_s: float) -> Start:
    """Return what a leader has to commit, whose host has a `file` with no `unstated_change`."""
    last = last_file_in(records).described or FileDescription({})
    is_change = file is not None and file.stated_s > last.stated_s and file.world != last.world
    served = {*last.nodes, *joined_in(ended_keys(records, fleet))} if is_change else set()
    start = _take(records, fleet, file, now_s, served.difference(fleet.names), keeps_orbits=is_change)
    return start._replace(is_change=is_change)


def restore_on(records: Mapping[str, bytes], fleet: Fleet, file: FileDescription, now_s: float) -> Start:
    return _take(records, fleet, file, now_s, (), keeps_orbits=True)


def _take(
    records: Mapping[str, bytes],
    fleet: Fleet,
    file: FileDescription | None,
    now_s: float,
    left_out: Iterable[str],
    *,
    keeps_orbits: bool,
) -> Start:
    last, ended, own = last_file_in(records), ended_keys(records, fleet), outlook_in(records, fleet)
    after = {key: value for key, value in records.items() if key not in ended}
    if (
        keeps_orbits
        and not (own.almanac.versions or own.waiting)
        and (kept := kept_from(ended, fleet, now_s))
    ):
        after |= waiting_entry(fleet, kept)
    now, acts = replace(last, retired=tuple(sorted({*last.retired, *retired_in(ended), *left_out}))), []
    if file is not None:
        earlier = last.described or file
        now = replace(now, described=replace(file, stated_s=max(file.stated_s, earlier.stated_s)))
        if changed := difference(
            earlier.world | earlier.tuning, file.world | file.tuning, _MOST_KEYS_IN_TRAIL
        ):
            acts.append(AnyEntry(now_s, BY_FILE, "fleet_changed", "fleet file", changed))
    return Start(after | ({LAST_FILE: codec.encode(now)} if now != last else {}), acts, now.retired)
