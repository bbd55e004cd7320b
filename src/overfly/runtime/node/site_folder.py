"""Keeps a cluster's control site from starting on a folder that nothing shows to be that cluster's own.

The folder names the cluster, and so does each copy of the job records in it, since either can be copied without the
other, or outlast the host's status. The database states it too, so no loss of other files can disown it.
"""

from pathlib import Path

from overfly.runtime.etcd.copies import RECORDS_FOLDER, Copy
from overfly.runtime.etcd.owner import (
    OWNER,
    Owner,
    is_named,
    name_copy,
    of_no_cluster,
    read_owner,
    refuse_another,
    write_owner,
)
from overfly.runtime.node.database import DATABASE, may_be_foreign


def check_site(folder: Path, owner: Owner) -> None:
    """Raise `InputError` if anything in a site's folder names another cluster, or its data names none."""
    refuse_another(folder, copies := _copies(folder), owner)
    if any(Copy(copy).has_records and not is_named(copy) for copy in copies):
        raise of_no_cluster(folder)
    if may_be_foreign(folder / DATABASE, owner.cluster) and not any(map(is_named, [folder, *copies])):
        raise of_no_cluster(folder)


def name_site(folder: Path, owner: Owner) -> None:
    """Name a site's folder. Raise `OSError` if that fails and it has no database, so that no other cluster takes it."""
    if read_owner(folder / OWNER) is None:
        try:
            folder.mkdir(parents=True, exist_ok=True)
            write_owner(folder / OWNER, owner.cluster)
        except OSError:
            if not (folder / DATABASE).exists():
                raise


def adopt_site(folder: Path, owner: Owner) -> None:
    """Name all that is in a site's folder as `owner`'s, unless any of it names another."""
    refuse_another(folder, copies := _copies(folder), owner)
    for copy in copies:
        name_copy(copy, owner)
    if folder.exists():
        write_owner(folder / OWNER, owner.cluster)


def _copies(folder: Path) -> list[Path]:
    return sorted(folder.glob(f"{RECORDS_FOLDER}/member-*/"))
