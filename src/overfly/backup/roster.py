"""Tells the hosts of a restored cluster which nodes have joined and retired.

A leader would tell them, but none leads until the sites have heard a plain station. That may be one that has joined.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.ground.sequencer.version_records import prefix_of
from overfly.model import codec
from overfly.model.almanac import FleetVersion, basis_of
from overfly.model.fleet import Fleet

_BEFORE_ANY_LEADER = -1.0, 0.0


def give_notice(bundles: Iterable[Path], fleet: Fleet, records: Mapping[str, bytes]) -> None:
    """Put the fleet's versions into each of the hosts' `bundles`."""
    basis, prefix = basis_of(fleet), prefix_of(fleet)
    found = (it for key, it in sorted(records.items()) if key.startswith(prefix))
    notice = Notice(_BEFORE_ANY_LEADER, tuple(codec.decode(it, FleetVersion) for it in found), basis)
    for path in (bundle / COMMITTED for bundle in bundles):
        path.unlink(missing_ok=True)
        if notice.versions:
            NoticeFile(path, fleet).write(notice)
