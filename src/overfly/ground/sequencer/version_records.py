"""How the records hold the versions of the fleet, and the updates that wait for the next one.

They are filed by the first fleet file's nodes and orbits. When a stop changes those, the old versions have *ended*.
They are deleted, so that they cannot come back with a file like the old one, but the orbits in them are carried over.
"""

import re
from collections.abc import Mapping

from msgspec.structs import replace

from overfly.ground.records.schema import VERSION, read_all
from overfly.ground.sequencer.updates import Outlook
from overfly.model import codec
from overfly.model.almanac import Almanac, FleetVersion, basis_of, digest_of_orbit
from overfly.model.fleet import Fleet
from overfly.model.ports import Entry, Records
from overfly.model.roster import RosterChange
from overfly.model.timeline import pack, spliced
from overfly.model.trail import AnyEntry

_VERSIONS_PER_READ = 10
_KEY = re.compile(rf"({VERSION}[0-9a-f]+)(/\d{{8}}|\.planned|\.first)")


async def read_outlook(records: Records, fleet: Fleet) -> Outlook:
    return await _outlook(
        records, fleet, [one async for one in read_all(records, prefix_of(fleet), _VERSIONS_PER_READ)]
    )


async def read_with_ended(records: Records, fleet: Fleet, now_s: float) -> tuple[Outlook, list[str]]:
    """Return the outlook, and the keys of the versions that were made for other fleet files than this one."""
    entries = [one async for one in read_all(records, VERSION, _VERSIONS_PER_READ) if _KEY.fullmatch(one.key)]
    outlook = await _outlook(records, fleet, [one for one in entries if one.key.startswith(prefix_of(fleet))])
    ended = {one.key: one.value for one in entries if _KEY.sub(r"\1/", one.key) != prefix_of(fleet)}
    for key in ended if not (outlook.almanac.versions or outlook.waiting) else ():
        if key.endswith(".first"):
            outlook = outlook._replace(waiting=_carried_over(fleet, ended, key.removesuffix(".first"), now_s))
    return outlook, list(ended)


def _carried_over(fleet: Fleet, ended: Mapping[str, bytes], stem: str, now_s: float) -> FleetVersion | None:
    """Return the timelines of those satellites to which the new file gives an orbit that they have had before."""
    versions = [
        codec.decode(value, FleetVersion) for key, value in ended.items() if key.startswith(f"{stem}/")
    ]
    if waiting := ended.get(f"{stem}.planned"):
        versions += codec.decode(waiting, list[FleetVersion])
    almanac, first = Almanac(versions), codec.decode(ended[f"{stem}.first"], dict[str, int])
    had = {
        (name, one.orbit) for version in versions for name, own in version.timelines().items() for one in own
    }
    timelines = {
        one.name: almanac.timeline(one, now_s)
        for one in fleet.first.satellites
        if (one.name, pack(one)) in had or first.get(one.name) == digest_of_orbit(pack(one))
    }
    draft = FleetVersion.of(0, 0, now_s, (), versions[-1].by if versions else "").with_timelines(timelines)
    carried = Almanac().next_version(fleet, draft, now_s)
    return carried if carried.satellites else None


async def _outlook(records: Records, fleet: Fleet, versions: list[Entry]) -> Outlook:
    outlook = Outlook(fleet, Almanac([codec.decode(entry.value, FleetVersion) for entry in versions]))
    entry = await records.get(_key_of_waiting(fleet))
    drafts = codec.decode(entry.value, list[FleetVersion]) if entry else []
    if drafts and not drafts[0].number:
        return outlook._replace(waiting=_migrated(outlook, drafts))
    return outlook._replace(waiting=drafts[0] if drafts else None)


def _migrated(outlook: Outlook, drafts: list[FleetVersion]) -> FleetVersion:
    """Earlier releases kept a draft without a number for each planned manoeuvre. Those are all due at once."""
    timelines = outlook.timelines(drafts[0].from_s, {name for draft in drafts for name in draft.satellites})
    for draft in drafts:
        for name, (segment,) in draft.timelines().items():
            timelines[name] = spliced(timelines[name], (replace(segment, is_manoeuvre=True),))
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
        put[_key_of_waiting(fleet)] = codec.encode([after.waiting] if after.waiting else [])
    return put, tuple(_key(fleet, number) for number in old)


def first_orbits_entry(outlook: Outlook) -> dict[str, bytes]:
    """Return the record by which a later fleet file is seen to have left a satellite's elements as they were."""
    satellites = outlook.almanac.roster(outlook.fleet).satellites
    digests = {one.name: digest_of_orbit(pack(one)) for one in satellites}
    return {f"{VERSION}{basis_of(outlook.fleet)}.first": codec.encode(digests)}


def _key_of_waiting(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}.planned"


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
