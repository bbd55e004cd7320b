"""Says whether two fleets are the same world, which is all that a data folder or a cluster asks of a fleet file.

The world is what plans, stored data and peers depend on:

- the orbits, the stations and the hardware. A key that is at its default is left out, so a release can add one.
- the few `[overfly]` settings that decide the contact plan, a piece's bytes or the wire format. These count with the
  value that is in force, since a release that changed their defaults would misread the data.

Everything else may change between starts and differ between hosts: the fleet's name, the satellites' titles,
`[policy]`, the limits of plug-ins, where a limit on cloud is allowed, and the other settings.
"""

import hashlib
from collections.abc import Iterator

import msgspec
from msgspec import Struct

from overfly.imaging.named_files import named_files
from overfly.model.fleets.file_description import CHECKSUM, FileDescription, WorldDescription
from overfly.model.fleets.fleet import Fleet

_FREE_TO_CHANGE = ("name", "policy", "settings", "scenes")
_LIMITS = (
    ".time_limit_s",
    ".memory_limit_mb",
    ".size_limit",
    ".finds_mb",
    "weather.repeats",
    "weather.clear_elsewhere",
)


def describe_world(fleet: Fleet) -> WorldDescription:
    """Return the values that define the world of `fleet`."""
    settings = fleet.settings
    in_force = {
        "overfly.byte_scale": settings.byte_scale,
        "overfly.piece_mb": settings.piece_mb,
        "overfly.custody_block": settings.custody_block,
        "overfly.open_guard_s + close_guard_s, as the contact plan allows for them": fleet.margin_s,
        "overfly.control_share, as the contact plan allows for it": fleet.margin_share,
    }
    given = {key: value for key, value in _not_at_default(fleet).items() if key not in _FREE_TO_CHANGE}
    world = {key: text for key, text in _flatten(given | in_force) if not key.endswith(_LIMITS)}
    if settings.first_ipn is not None:
        world["overfly.first_ipn"] = str(settings.first_ipn)
    return world | named_files(fleet)


def describe_file(fleet: Fleet, world: WorldDescription, stated_s: float = 0) -> FileDescription:
    """Return all that the file of `fleet` says, given its `world`."""
    given = _not_at_default(fleet)
    given.pop("scenes", None)
    given["overfly"] = given.pop("settings", {})
    tuning = {key: text for key, text in _flatten(given) if key not in world}
    return FileDescription(world, tuning, stated_s, tuple(fleet.names))


def _flatten(table: dict[str, object], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in table.items():
        match value:
            case Struct():
                yield from _flatten(_not_at_default(value), f"{prefix}{key}.")
            case dict():
                yield from _flatten(value, f"{prefix}{key}.")
            case tuple():
                entries = sorted(_flatten({str(number): entry for number, entry in enumerate(value)}))
                entries = [entry for entry in entries if not entry[0].endswith(".title")]
                yield prefix + key, CHECKSUM + hashlib.sha256(msgspec.json.encode(entries)).hexdigest()
            case int() | float():
                # The last digits of a computed number, such as a mean motion, may differ between machines.
                yield prefix + key, f"{value:.12g}"
            case _:
                yield prefix + key, str(value)


def _not_at_default(table: Struct) -> dict[str, object]:
    names, defaults = table.__struct_fields__, table.__struct_defaults__
    default_of = dict(zip(reversed(names), reversed(defaults), strict=False))
    values = msgspec.structs.asdict(table)
    return {name: value for name, value in values.items() if value != default_of.get(name, msgspec.NODEFAULT)}
