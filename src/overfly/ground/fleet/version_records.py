"""How the records hold the versions of the fleet, and the updates that wait for the next one.

They are filed under a *stem*, which stands for the first fleet file's nodes and orbits. Those under another stem than
that of the recorded file have *ended*, and the leader deletes them.
"""

import re
from collections.abc import Iterator, Mapping

from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.records.schema import LAST_FILE, VERSION, read_all
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.fleets.almanac import Almanac, FleetVersion, basis_of
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.kept_orbits import kept_orbits, orbit_digests
from overfly.model.fleets.roster import RosterChange
from overfly.model.ports import Reads, Records

_VERSIONS_PER_READ = 10
_KEY = re.compile(rf"({VERSION}[0-9a-f]+)(/\d{{8}}|\.planned|\.first|\.filed)")


async def read_outlook(records: Records, fleet: Fleet) -> FleetUpdates:
    entries = [one async for one in read_all(records, prefix_of(fleet), _VERSIONS_PER_READ)]
    entries += filter(None, [await records.get(_key_of(fleet, "planned"))])
    return outlook_in({one.key: one.value for one in entries}, fleet)


async def read_fleet_records(records: Reads) -> dict[str, bytes]:
    """Return the record of the fleet file, and all that lies under any stem."""
    entries = [one async for one in read_all(records, VERSION, _VERSIONS_PER_READ)]
    return {one.key: one.value for one in entries if one.key == LAST_FILE or _KEY.fullmatch(one.key)}


def outlook_in(records: Mapping[str, bytes], fleet: Fleet) -> FleetUpdates:
    stem = stem_of(fleet)
    waiting, filed = _waiting_under(records, stem), _digests_in(records.get(f"{stem}.filed"))
    return FleetUpdates(
        fleet, Almanac(_committed_under(records, stem)), waiting[0] if waiting else None, filed
    )


def ended_keys(records: Mapping[str, bytes], fleet: Fleet) -> dict[str, bytes]:
    """Return the records that were made for other fleet files than that of `fleet`."""
    own = stem_of(fleet)
    return {key: value for key, value in records.items() if (it := _KEY.fullmatch(key)) and it[1] != own}


def stems_in(ended: Mapping[str, bytes]) -> list[str]:
    """Return the stems of some `ended_keys`, in the order of their last versions."""

    def age_of(stem: str) -> tuple[float, str]:
        return max((one.at_s for one in versions_under(ended, stem) if one.number), default=0), stem

    return sorted({_KEY.sub(r"\1", key) for key in ended}, key=age_of)


def retired_in(ended: Mapping[str, bytes]) -> set[str]:
    return {node for change in _changes_in(ended) for node in change.leaving}


def joined_in(ended: Mapping[str, bytes]) -> set[str]:
    return {node for change in _changes_in(ended) for node in change.joining}


def _changes_in(ended: Mapping[str, bytes]) -> Iterator[RosterChange]:
    return (one.nodes for stem in stems_in(ended) for one in versions_under(ended, stem) if one.nodes)


def kept_from(ended: Mapping[str, bytes], fleet: Fleet, now_s: float) -> FleetVersion | None:
    """Return the `kept_orbits` of the latest file in some `ended_keys`."""
    for stem in stems_in(ended)[-1:]:
        files = (_digests_in(ended.get(f"{stem}.{note}")) for note in ("first", "filed"))
        in_files = {pair for file in files for pair in file.items()}
        return kept_orbits(fleet, versions_under(ended, stem), in_files, now_s)
    return None


def versions_under(records: Mapping[str, bytes], stem: str) -> list[FleetVersion]:
    return _committed_under(records, stem) + _waiting_under(records, stem)


def _committed_under(records: Mapping[str, bytes], stem: str) -> list[FleetVersion]:
    return [codec.decode(records[key], FleetVersion) for key in sorted(records) if key.startswith(f"{stem}/")]


def _waiting_under(records: Mapping[str, bytes], stem: str) -> list[FleetVersion]:
    record = records.get(f"{stem}.planned")
    return codec.decode(record, list[FleetVersion]) if record else []


def _digests_in(record: bytes | None) -> dict[str, int]:
    return codec.decode(record, dict[str, int]) if record else {}


def writes_for(before: FleetUpdates, after: FleetUpdates) -> tuple[dict[str, bytes], tuple[str, ...]]:
    """Return what to put into the records and what to delete, to get from one outlook to the next."""
    fleet, old = after.fleet, {version.number: version for version in before.almanac.versions}
    put = {
        _key(fleet, one.number): codec.encode(one)
        for one in after.almanac.versions
        if one != old.pop(one.number, None)
    }
    if after.waiting != before.waiting:
        put |= waiting_entry(fleet, after.waiting)
    if after.filed != before.filed:
        put[_key_of(fleet, "filed")] = codec.encode(after.filed)
    return put, tuple(_key(fleet, number) for number in old)


def waiting_entry(fleet: Fleet, waiting: FleetVersion | None) -> dict[str, bytes]:
    return {_key_of(fleet, "planned"): codec.encode([waiting] if waiting else [])}


def first_orbits_entry(outlook: FleetUpdates) -> dict[str, bytes]:
    """Return the record by which a later fleet file is seen to have left a satellite's elements as they were."""
    digests = orbit_digests(outlook.almanac.roster(outlook.fleet))
    return {_key_of(outlook.fleet, "first"): codec.encode(digests)}


def stem_of(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}"


def _key_of(fleet: Fleet, note: str) -> str:
    return f"{stem_of(fleet)}.{note}"


def prefix_of(fleet: Fleet) -> str:
    return f"{stem_of(fleet)}/"


def _key(fleet: Fleet, number: int) -> str:
    return f"{prefix_of(fleet)}{number:08}"


def act_of(version: FleetVersion) -> AnyEntry:
    nodes = version.nodes or RosterChange()
    parts = {
        "new orbits": version.satellites,
        "joining": nodes.joining,
        "leaving": nodes.leaving,
        "other hardware": nodes.refitted,
    }
    detail = (
        f"from {version.from_s:.15g} s",
        *(f"{what}: {len(names)}" for what, names in parts.items() if names),
    )
    return AnyEntry(version.at_s, version.by, "fleet_changed", f"version {version.number}", ", ".join(detail))
