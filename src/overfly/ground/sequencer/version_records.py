"""How the records hold the versions of the fleet, and the updates that wait for the next one.

They are filed by the first fleet file's nodes and orbits. When a stop changes those, the old versions have *ended*.
They are deleted, so that they cannot come back with a file like the old one, but the orbits in them are carried over.
"""

import re
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.records.schema import LAST_FILE, VERSION, read_all
from overfly.ground.sequencer.updates import Outlook
from overfly.model import codec
from overfly.model.almanac import Almanac, FleetVersion, basis_of
from overfly.model.carry_over import carried_over, orbit_digests
from overfly.model.fleet import Fleet
from overfly.model.ports import Records
from overfly.model.roster import RosterChange
from overfly.model.timeline import spliced
from overfly.model.trail import AnyEntry

_VERSIONS_PER_READ = 10
_KEY = re.compile(rf"({VERSION}[0-9a-f]+)(/\d{{8}}|\.planned|\.first|\.filed)")


class Recovered(NamedTuple):
    outlook: Outlook
    ended: list[str]
    """The keys of the versions that were made for other fleet files than this one."""
    first_orbits: dict[str, bytes]
    """The `first_orbits_entry` that the records have, if any."""
    retired: set[str]
    """The nodes that leave in the ended versions."""
    last_file: bytes | None
    """The record of `stops.py`."""


async def read_outlook(records: Records, fleet: Fleet) -> Outlook:
    entries = [one async for one in read_all(records, prefix_of(fleet), _VERSIONS_PER_READ)]
    entries += filter(None, [await records.get(_key_of(fleet, "planned"))])
    return _outlook(fleet, {one.key: one.value for one in entries})


async def read_with_ended(
    records: Records, fleet: Fleet, now_s: float, *, has_served_before: bool = False
) -> Recovered:
    values = {one.key: one.value async for one in read_all(records, VERSION, _VERSIONS_PER_READ)}
    return recovered(values, fleet, now_s, has_served_before=has_served_before)


def recovered(
    values: Mapping[str, bytes], fleet: Fleet, now_s: float, *, has_served_before: bool = False
) -> Recovered:
    """Earlier releases kept the ended versions. If one of those `has_served_before` on this file, they stay ended."""
    entries = {key: values[key] for key in sorted(filter(_KEY.fullmatch, values))}
    outlook = _outlook(fleet, values)._replace(filed=_digests_in(values.get(_key_of(fleet, "filed"))))
    ended = {key: value for key, value in entries.items() if _KEY.sub(r"\1/", key) != prefix_of(fleet)}
    stems = sorted({_KEY.sub(r"\1", key) for key in ended}, key=partial(_age_of, ended))
    has_own, retired = outlook.almanac.versions or outlook.waiting, set[str]()
    for stem in stems:
        versions, is_of_earlier_release = _versions_under(ended, stem), f"{stem}.first" not in ended
        left = {node for version in versions if version.nodes for node in version.nodes.leaving}
        # An earlier release let a stop bring a node back, so one that the file lists may have served ever since.
        retired |= left.difference(fleet.names if is_of_earlier_release else ())
        if not (has_own or (is_of_earlier_release and has_served_before)):
            files = _first_orbits(fleet, ended, stem, versions), _digests_in(ended.get(f"{stem}.filed"))
            outlook = outlook._replace(waiting=carried_over(fleet, versions, *files, now_s))
    first_orbits = {key: values[key] for key in values.keys() & {_key_of(fleet, "first")}}
    return Recovered(outlook, list(ended), first_orbits, retired, values.get(LAST_FILE))


def _age_of(ended: Mapping[str, bytes], stem: str) -> tuple[bool, float, str]:
    """Return a key by which the latest stem comes last. Earlier releases kept no record of the first orbits."""
    last_s = max((one.at_s for one in _versions_under(ended, stem) if one.number), default=0)
    return f"{stem}.first" in ended, last_s, stem


def _versions_under(ended: Mapping[str, bytes], stem: str) -> list[FleetVersion]:
    versions = [
        codec.decode(value, FleetVersion) for key, value in ended.items() if key.startswith(f"{stem}/")
    ]
    if waiting := ended.get(f"{stem}.planned"):
        versions += _waiting_in(waiting)
    return versions


def _first_orbits(
    fleet: Fleet, ended: Mapping[str, bytes], stem: str, versions: list[FleetVersion]
) -> dict[str, int]:
    """Return the digests of an ended first file's orbits, if they can be known.

    Earlier releases kept no record of them. But the basis shows if the new file has only added the nodes that joined.
    """
    if record := ended.get(f"{stem}.first"):
        return _digests_in(record)
    joined = {node for version in versions if version.nodes for node in version.nodes.joining}
    old = replace(
        fleet.first,
        satellites=tuple(one for one in fleet.first.satellites if one.name not in joined),
        stations=tuple(one for one in fleet.first.stations if one.name not in joined),
    )
    return orbit_digests(old) if prefix_of(old) == f"{stem}/" else {}


def _digests_in(record: bytes | None) -> dict[str, int]:
    return codec.decode(record, dict[str, int]) if record else {}


def versions_in(values: Mapping[str, bytes], fleet: Fleet) -> list[FleetVersion]:
    prefix = prefix_of(fleet)
    return [codec.decode(values[key], FleetVersion) for key in sorted(values) if key.startswith(prefix)]


def _outlook(fleet: Fleet, values: Mapping[str, bytes]) -> Outlook:
    outlook, planned = (
        Outlook(fleet, Almanac(versions_in(values, fleet))),
        values.get(_key_of(fleet, "planned")),
    )
    drafts = _waiting_in(planned) if planned else []
    if drafts and not drafts[0].number:
        return outlook._replace(waiting=_migrated(outlook, drafts))
    return outlook._replace(waiting=drafts[0] if drafts else None)


def _waiting_in(record: bytes) -> list[FleetVersion]:
    """Earlier releases kept a draft without a number for each planned manoeuvre."""
    return [one if one.number else _as_manoeuvre(one) for one in codec.decode(record, list[FleetVersion])]


def _as_manoeuvre(draft: FleetVersion) -> FleetVersion:
    timelines = draft.timelines().items()
    return draft.with_timelines({name: (replace(one, is_manoeuvre=True),) for name, (one,) in timelines})


def _migrated(outlook: Outlook, drafts: list[FleetVersion]) -> FleetVersion:
    """Return one version with all of an earlier release's planned manoeuvres. It is due at once."""
    timelines = outlook.timelines(drafts[0].from_s, {name for draft in drafts for name in draft.satellites})
    for draft in drafts:
        for name, new in draft.timelines().items():
            timelines[name] = spliced(timelines[name], new)
    return replace(drafts[0], number=outlook.almanac.latest + 1, at_s=0.0).with_timelines(timelines)


def writes_for(before: Outlook, after: Outlook) -> tuple[dict[str, bytes], tuple[str, ...]]:
    """Return what to put into the records and what to delete, to get from one outlook to the next."""
    fleet, old = after.fleet, {version.number: version for version in before.almanac.versions}
    put = {
        _key(fleet, one.number): codec.encode(one)
        for one in after.almanac.versions
        if one != old.pop(one.number, None)
    }
    if after.waiting != before.waiting:
        put[_key_of(fleet, "planned")] = codec.encode([after.waiting] if after.waiting else [])
    if after.filed != before.filed:
        put[_key_of(fleet, "filed")] = codec.encode(after.filed)
    return put, tuple(_key(fleet, number) for number in old)


def first_orbits_entry(outlook: Outlook) -> dict[str, bytes]:
    """Return the record by which a later fleet file is seen to have left a satellite's elements as they were."""
    digests = orbit_digests(outlook.almanac.roster(outlook.fleet))
    return {_key_of(outlook.fleet, "first"): codec.encode(digests)}


def _key_of(fleet: Fleet, note: str) -> str:
    return f"{VERSION}{basis_of(fleet)}.{note}"


def prefix_of(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}/"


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
