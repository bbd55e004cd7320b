"""What a fleet file says, in a form by which a later file can be compared with it. Hosts work that out."""

from overfly.model.codec import Extensible

WorldDescription = dict[str, str]
"""Each value that defines a world, as text, under its dotted key. A list, such as the satellites, has a checksum."""

CHECKSUM = "sha256:"
BY_FILE = "(fleet file)"
"""Who has made a change that came with a start, and not with a call."""


class FileDescription(Extensible, frozen=True):
    world: WorldDescription
    """What only a stop can change."""
    tuning: dict[str, str] = {}
    """All other values, in the same form."""


def difference(earlier: WorldDescription, now: WorldDescription, most: int = 3) -> str | None:
    """Return in words how `now` differs from `earlier`, or None if they are the same world."""
    found = []
    for key in now | earlier:
        old, new = earlier.get(key, "not set"), now.get(key, "not set")
        if old != new:
            is_checksum = CHECKSUM in old + new
            found.append(f"other `{key}`" if is_checksum else f"`{key}` was {old} and is now {new}")
    return "; ".join(found[:most]) or None
