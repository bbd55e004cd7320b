"""Fills in what earlier releases left out of the files that describe a fleet: its state, status and bundles.

These files are upgraded as they are read, since a start may yet refuse its folder, and a bundle may be read-only.
"""

import hashlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from overfly.model.errors import InputError
from overfly.model.fleets.file_description import SIDECARS, WorldDescription
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.same_world import describe_world


def upgraded_world(stored: WorldDescription | None, now: WorldDescription) -> WorldDescription:
    """Return a stored description of a world. Whatever its release did not describe is taken to be as it is `now`."""
    return {key: text for key, text in now.items() if stored is None or key == SIDECARS} | (stored or {})


def upgraded_state(state: bytes, own_fleet: Path, now: WorldDescription) -> bytes:
    """Return the `state.json` of `overfly up`. If it has no world, the folder's copy of the fleet file tells that."""
    old = _decoded(state)
    if old.get("world") is None and own_fleet.exists():
        old["world"] = describe_world(load_fleet(own_fleet))
    return msgspec.json.encode(old | {"world": old.get("world") and upgraded_world(old["world"], now)})


def upgraded_status(status: bytes, now: WorldDescription, **unstated: object) -> bytes:
    """Return a host's `status.json`, with the `unstated` values where it has none. Its cluster may be "", for none."""
    old = {key: value for key, value in _decoded(status).items() if value is not None}
    world = upgraded_world(old.get("world"), now)
    defaults = {"cluster": "", "restored": None}
    return msgspec.json.encode(defaults | unstated | old | {"world": world})


def _decoded(text: bytes) -> dict[str, Any]:
    """Decode a file that may describe a world, and raise one of `UNDECODABLE` if it is damaged."""
    old = msgspec.json.decode(text, type=dict[str, Any])
    msgspec.convert(old.get("world"), WorldDescription | None)
    return old


def id_of_unnamed_cluster(authority: Path) -> str:
    """Return the `id` of a cluster of format 1, which has none, and goes by its certificate authority.

    All its bundles have the same authority. When they are issued again, this is written down as its `id`.
    """
    try:
        return hashlib.sha256(authority.read_bytes()).hexdigest()[:16]
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}; copy it from another bundle") from None


def founding_fleet(copies: Iterable[Path], own: Path, issued_for: WorldDescription | None) -> Fleet:
    """Return a fleet with the epoch and the control sites of a bundle of format 1, which does not list them.

    That is any of the hosts' `copies` of the fleet file, or else the operator's `own`, that has not been edited.
    """
    for path in (*copies, own):
        with suppress(InputError):
            world = describe_world(fleet := load_fleet(path))
            if not issued_for or all(world[key] == issued_for.get(key) for key in ("epoch", "stations")):
                return fleet
    raise InputError(
        f"{own}: its epoch or stations have been edited, and nothing else in this bundle says "
        "which control sites the cluster has; undo that edit, and give the new file with --fleet"
    )
