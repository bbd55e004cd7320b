"""Refuses a start on another fleet file before any node runs, by what the host's own sites have of the records.

The leader makes the same checks, but its refusal shows only as a fleet that does not serve.
"""

from collections.abc import Iterable
from operator import itemgetter
from pathlib import Path

from overfly.ground.records.schema import LIVE
from overfly.runtime.migrations.records import read_copies


def newest_records(sites: Iterable[Path]) -> dict[str, bytes]:
    """Return the newest copy of the records in the folders of some sites. It may lag behind any that run."""
    copies = [(position, snapshot) for site in sites for position, snapshot, _ in read_copies(site)]
    return {one.key: one.value for one in max(copies, key=itemgetter(0))[1].entries} if copies else {}


def jobs_under_way(records: Iterable[str]) -> list[str]:
    return [key.removeprefix(LIVE) for key in records if key.startswith(LIVE)]
