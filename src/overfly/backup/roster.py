"""Gives the hosts of a restored fleet the versions that it had.

A leader would tell them which nodes have joined and retired, but none leads until the sites have heard a plain station.
That may be one that has joined. And the satellites may have left the orbits of the fleet file so far behind that no
contact is left on which an empty one could be told. So their new disks get the versions too.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.ground.sequencer.version_records import recovered
from overfly.model.almanac import basis_of
from overfly.model.fleet import Fleet

_BEFORE_ANY_LEADER = -1.0, 0.0


def restored_notice(fleet: Fleet, records: Mapping[str, bytes], now_s: float) -> Notice:
    """Return the versions in the records, or the one that the first leader will carry over from another fleet file."""
    _, almanac, waiting, _ = recovered(records, fleet, now_s).outlook
    versions = (waiting,) if waiting and waiting.is_carried_over else almanac.versions
    return Notice(_BEFORE_ANY_LEADER, versions, basis_of(fleet))


def give_notice(bundles: Iterable[Path], fleet: Fleet, notice: Notice) -> None:
    """Put the fleet's versions into each of the hosts' `bundles`."""
    for path in (bundle / COMMITTED for bundle in bundles):
        path.unlink(missing_ok=True)
        if notice.versions:
            NoticeFile(path, fleet).write(notice)
