"""Reads a change file: the fleet files that an operator hands in during a run, each with its two times."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import tomli_w
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from overfly.imaging.named_files import named_files
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.element_file import omm_json
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.new_orbits import require_same_files, require_same_rules
from overfly.model.fleets.roster import RosterChange
from overfly.model.inputs.decoding import decode_toml, read_text
from overfly.model.inputs.fields import Text, convert
from overfly.workloads.lines import Seconds, read_timed


class _Line(Struct):
    at: Seconds
    from_s: Seconds = field(name="from")
    fleet: Text = field()


class FleetChange(NamedTuple):
    version: FleetVersion
    fleet_path: Path
    draft: FleetVersion
    """The whole file, as ground control is given it."""


def read_changes(path: Path | None, fleet: Fleet) -> list[FleetChange]:
    """Return the changes of `fleet` in the file at `path`. Without a path there are none."""
    almanac, changes = Almanac(), []
    for raw, place in read_timed(path, ("at", "from", "fleet")) if path else ():
        line = convert(raw, _Line, place)
        if line.from_s < (least_s := max(line.at, almanac.last_from_s)):
            raise InputError(
                f"{place}: `from` is {line.from_s:g}, before `at` or an earlier `from`; give {least_s:g} or more"
            )
        assert path is not None
        new, place = load_fleet(path.parent / line.fleet), f"{place}, {line.fleet}"
        require_same_rules(new, fleet, place)
        nodes = RosterChange.listing(new)
        draft = FleetVersion.of(almanac.latest + 1, line.at, line.from_s, new.satellites, nodes=nodes)
        try:
            almanac.hear([version := almanac.next_version(fleet, draft, line.at)])
        except InputError as error:
            raise InputError(f"{place}: {error}") from None
        changes.append(FleetChange(version, path.parent / line.fleet, draft))
    return changes


def changes_to_play(path: Path | None, fleet: Fleet) -> list[FleetChange]:
    """As `read_changes`, for a run that is yet to be made. Its scenes and its weather file cannot change."""
    checksums = named_files(fleet) if (changes := read_changes(path, fleet)) else {}
    for change in changes:
        require_same_files(named_files(load_fleet(change.fleet_path)), checksums, str(change.fleet_path))
    return changes


def versions_of(changes: Sequence[FleetChange]) -> tuple[FleetVersion, ...]:
    return tuple(change.version for change in changes)


def write_version(first: Path, fleet: Fleet, path: Path) -> None:
    """Write the fleet file at `first` again, with the nodes of `fleet`, whose satellites must be called by numbers."""
    satellites = [one for one in fleet.satellites if one.name not in fleet.leaving]
    names, elements = {one.name for one in satellites}, path.with_suffix(".json")
    variants = (
        replace(one, slew_deg_per_s=one.slew_deg_per_s or None).given
        | {"satellites": sorted(names.intersection(one.satellites))}
        for one in fleet.variants
    )
    stations = (asdict(one).items() for one in fleet.stations if one.name not in fleet.leaving)
    tables = decode_toml(read_text(first)) | {
        "elements": elements.name,
        "station": [{key: value for key, value in keys if value is not None} for keys in stations],
        "variant": [variant for variant in variants if variant["satellites"]],
    }
    kept = {key: value for key, value in tables.items() if value and key not in ("shell", "orbits_ahead_s")}
    path.write_text(tomli_w.dumps(kept), encoding="utf-8")
    elements.write_bytes(omm_json(satellites))
