"""How the records hold the versions of the fleet, and the updates that wait for the next one."""

from msgspec.structs import replace

from overfly.ground.records.schema import VERSION, read_all
from overfly.ground.sequencer.updates import Outlook
from overfly.model import codec
from overfly.model.almanac import Almanac, FleetVersion, basis_of
from overfly.model.fleet import Fleet
from overfly.model.ports import Records
from overfly.model.roster import RosterChange
from overfly.model.timeline import spliced
from overfly.model.trail import AnyEntry

_VERSIONS_PER_READ = 10


async def read_outlook(records: Records, fleet: Fleet) -> Outlook:
    entries = read_all(records, prefix_of(fleet), _VERSIONS_PER_READ)
    outlook = Outlook(fleet, Almanac([codec.decode(entry.value, FleetVersion) async for entry in entries]))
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
