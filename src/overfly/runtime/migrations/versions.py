"""Brings the records of the fleet's versions up to date. The leader commits the result, since it spans several keys.

Before format 7, the records named no fleet file and no file's orbits. They kept the versions of all earlier files, and
had a draft without a number for each planned manoeuvre.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from overfly.ground.fleet.file_record import last_file_in
from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.fleet.version_records import (
    ended_keys,
    first_orbits_entry,
    outlook_in,
    retired_in,
    stem_of,
    stems_in,
    versions_under,
    waiting_entry,
    writes_for,
)
from overfly.ground.records.schema import LAST_FILE
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, FleetVersion, digest_of_orbit
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.kept_orbits import orbit_digests
from overfly.model.fleets.timeline import spliced


def upgraded_versions(records: Mapping[str, bytes], fleet: Fleet, now_s: float) -> dict[str, bytes]:
    """Return the records of the fleet as this release would have written them, for a start on the file of `fleet`."""
    new, own = dict(records), stem_of(fleet)
    for key in (key for key in records if key.endswith(".planned")):
        if (drafts := codec.decode(records[key], list[FleetVersion])) and not drafts[0].number:
            new[key] = codec.encode([*map(_as_manoeuvre, drafts)])
    outlook = outlook_in(new, fleet)
    if outlook.waiting and not outlook.waiting.number:
        drafts = codec.decode(new[f"{own}.planned"], list[FleetVersion])
        new |= waiting_entry(fleet, _as_one(outlook._replace(waiting=None), drafts))
    if outlook.almanac.versions:
        new = first_orbits_entry(outlook) | writes_for(outlook, _with_latest_file(outlook))[0] | new
    return _with_one_earlier_file(new, fleet, now_s)


def _with_latest_file(outlook: FleetUpdates) -> FleetUpdates:
    """Note the orbits of the latest file that was handed in. Only the versions that changed nodes show such files."""
    given = {
        name: digest_of_orbit(own[0].orbit)
        for version in outlook.almanac.with_nodes
        for name, own in version.timelines().items()
    }
    if outlook.filed or not given:
        return outlook
    return outlook._replace(filed=orbit_digests(outlook.almanac.roster(outlook.fleet)) | given)


def _as_manoeuvre(draft: FleetVersion) -> FleetVersion:
    timelines = draft.timelines().items()
    return draft.with_timelines({name: (replace(one, is_manoeuvre=True),) for name, (one,) in timelines})


def _as_one(outlook: FleetUpdates, drafts: list[FleetVersion]) -> FleetVersion:
    """Return one version with all the planned manoeuvres. It is due at once."""
    timelines = outlook.timelines(drafts[0].from_s, {name for draft in drafts for name in draft.satellites})
    for draft in drafts:
        for name, new in draft.timelines().items():
            timelines[name] = spliced(timelines[name], new)
    return replace(drafts[0], number=outlook.almanac.latest + 1, at_s=0.0).with_timelines(timelines)


def _with_one_earlier_file(records: dict[str, bytes], fleet: Fleet, now_s: float) -> dict[str, bytes]:
    """Leave only the latest of the earlier files' versions, with that file's orbits, and note who has retired."""
    ended = ended_keys(records, fleet)
    stems = stems_in(ended)
    if not (old := tuple(stem for stem in stems if f"{stem}.first" not in ended)):
        return records
    own, last = {key: value for key, value in ended.items() if key.startswith(old)}, last_file_in(records)
    new = {key: value for key, value in records.items() if key not in own}
    # A file could bring a retired node back then, so one that this file lists may have served ever since.
    if retired := retired_in(own).difference(fleet.names):
        new[LAST_FILE] = codec.encode(replace(last, retired=tuple(sorted(retired.union(last.retired)))))
    if len(old) == len(stems):
        versions = versions_under(own, latest := old[-1])
        new[f"{latest}.first"] = codec.encode(_first_orbits(fleet, latest, versions, now_s))
        new[f"{latest}.planned"] = codec.encode([replace(one, nodes=None) for one in versions])
    return new


def _first_orbits(fleet: Fleet, stem: str, versions: list[FleetVersion], now_s: float) -> dict[str, int]:
    """Return the digests of those orbits in the file of `fleet` that are no news beside an earlier file's versions.

    The stem shows if this file has only added the nodes that joined. Otherwise only a later epoch makes elements new.
    """
    first, almanac = fleet.first, Almanac(versions)
    joined = {node for version in versions if version.nodes for node in version.nodes.joining}
    earlier = replace(
        first,
        satellites=tuple(one for one in first.satellites if one.name not in joined),
        stations=tuple(one for one in first.stations if one.name not in joined),
    )
    if stem_of(earlier) != stem:
        stale = (one for one in first.satellites if one.epoch <= almanac.elements_at(one, now_s).epoch)
        earlier = replace(first, satellites=tuple(stale))
    return orbit_digests(earlier)
