"""Gives the hosts of a restored fleet the versions that it had.

A leader would tell them which nodes have joined and retired, but none leads until the sites have heard a plain station.
That may be one that has joined. And the satellites may have left the orbits of the fleet file so far behind that no
contact is left on which an empty one could be told. So their new disks get the versions too.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.ground.fleet.file_record import Start, restore_on
from overfly.ground.fleet.version_records import outlook_in
from overfly.model.fleets.fleet import Fleet
from overfly.runtime.migrations.versions import upgraded_versions
from overfly.runtime.same_world import describe_file, describe_world

_BEFORE_ANY_LEADER = -1.0, 0.0


def restored_on(records: Mapping[str, bytes], fleet: Fleet, now_s: float, stated_s: float = 0) -> Start:
    """Return a lost fleet's records, with the file of `fleet` as the one that it runs on."""
    file = describe_file(fleet, describe_world(fleet), stated_s)
    return restore_on(upgraded_versions(records, fleet, now_s), fleet, file, now_s)


def restored_notice(fleet: Fleet, records: Mapping[str, bytes]) -> Notice:
    """Return the versions in the records, or the one with the orbits that are kept from another fleet file."""
    _, almanac, waiting, _ = outlook_in(records, fleet)
    versions = (waiting,) if waiting and waiting.is_carried_over else almanac.versions
    return Notice.of(fleet, _BEFORE_ANY_LEADER, versions)


def give_notice(bundles: Iterable[Path], fleet: Fleet, notice: Notice) -> None:
    """Put the fleet's versions into each of the hosts' `bundles`."""
    for path in (bundle / COMMITTED for bundle in bundles):
        path.unlink(missing_ok=True)
        if notice.versions:
            NoticeFile(path, fleet).write(notice)
