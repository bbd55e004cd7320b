"""Says which cluster a copy of the job records belongs to, so that no other cluster's can win a recovery.

A copy is named before it appears, and twice, so that one lost file does not disown it. Nothing in a copy without a name
tells whose it is, so only an operator can.
"""

import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from overfly.model.errors import InputError
from overfly.runtime.durable import read_if_readable, write_durably

OWNER = "cluster"
_NAMES = OWNER, f"{OWNER}.second"
_RESTORED = " restored at "


class Owner(NamedTuple):
    cluster: str
    """The cluster's `id`."""
    restored_s: float | None = None
    """The Unix time of its latest restore, which keeps the `id` but begins another era."""

    def __str__(self) -> str:
        return self.cluster if self.restored_s is None else f"{self.cluster}{_RESTORED}{self.restored_s:.0f}"


def write_owner(path: Path, cluster: str) -> None:
    write_durably(path, f"{zlib.crc32(cluster.encode())} {cluster}".encode())


def read_owner(path: Path) -> str | None:
    """Return the name in a file, or None if it is missing or damaged."""
    checksum, _, name = (read_if_readable(path) or b"").partition(b" ")
    return name.decode() if name and checksum == b"%d" % zlib.crc32(name) else None


def name_copy(copy: Path, owner: Owner) -> None:
    for name in _NAMES:
        write_owner(copy / name, str(owner))


def is_named(folder: Path) -> bool:
    return any(path.name in _NAMES for path in folder.iterdir())


def refuse_another(site: Path, copies: Iterable[Path], owner: Owner) -> None:
    """Raise `InputError` if a site's folder, or one of the `copies` in it, names any other than `owner`."""
    if (named := read_owner(site / OWNER)) and named != owner.cluster:
        raise of_another_cluster(site, named)
    for named in filter(None, (read_owner(copy / name) for copy in copies for name in _NAMES)):
        if (cluster := named.partition(_RESTORED)[0]) != owner.cluster:
            raise of_another_cluster(site, cluster)
        if named != str(owner):
            raise InputError(
                f"{site}: this folder and the bundle are from different sides of a restore; use the newest bundle. "
                "If that is this one, move the folder aside"
            )


def of_another_cluster(folder: Path, owner: str) -> InputError:
    return InputError(
        f"{folder}: belongs to another cluster, whose jobs would be taken for this one's; give this host its "
        "own folder, or a new one. Only if the bundles of that very cluster were lost and made anew, "
        f'write id = "{owner}" in the operator\'s cluster.toml, and run `overfly cluster update`'
    )


def of_no_cluster(folder: Path) -> InputError:
    return InputError(
        f"{folder}: names no cluster. If it belongs to another cluster, its "
        "jobs would be taken for this one's; give this host its own folder, or a new one. If you are sure that it is "
        "this cluster's, say so once with `overfly cluster adopt BUNDLE --data DIR`, and start the host again"
    )
