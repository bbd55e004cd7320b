"""Keeps new bundles from undoing what an operator has edited in the fleet files of the hosts' present ones."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import plan_copy
from overfly.model.inputs.decoding import decode_toml, read_text

AS_ISSUED = "credentials/fleet-as-issued.toml"
"""The copy of a bundle's fleet file that tells a host's edit from the operator's."""

_STORE = "overfly.product_store.endpoint"
_MOST_KEYS = 5


def require_edits_kept(
    hosts_files: Iterable[Path], operators_file: Path, new_file: Path, can_start_on: Callable[[Path], bool]
) -> list[Path]:
    """Raise `InputError` if bundles with `new_file` would lack a host's edit, or its object store.

    An edit on which no host can start has never been in force. Return the files that have such edits.
    """
    new, unusable = dict(_flatten(decode_toml(plan_copy(new_file).text))), []
    for path in sorted(hosts_files):
        # Without the copy, every difference from the operator's file may be the host's edit.
        own, before = _values_in(path), _values_in(path.parent / AS_ISSUED) or _values_in(operators_file)
        undone = [key for key in own | before if own.get(key) not in (before.get(key), new.get(key))]
        if undone and can_start_on(path):
            keys = ", ".join(f"`{key}`" for key in undone[:_MOST_KEYS])
            raise InputError(
                f"{path}: has an edit that {new_file} lacks ({keys}), so the bundles are as they were; make the two "
                "files agree, and run the command again"
            )
        if _STORE in own and _STORE not in new:
            raise InputError(
                f"{new_file}: has no [overfly.product_store], but products may be only in the store that {path} names; "
                "copy that table. To go back to disks, take a backup, take the table out of every bundle, and restore"
            )
        if undone:
            unusable.append(path)
    return unusable


def _values_in(path: Path) -> dict[str, Any]:
    with suppress(InputError, ValueError):
        return dict(_flatten(decode_toml(read_text(path))))
    return {}


def _flatten(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value
