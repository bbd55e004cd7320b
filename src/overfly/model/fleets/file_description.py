"""What a fleet file says, in a form by which a later file can be compared with it. Hosts work that out."""

from overfly.model.codec import Extensible

WorldDescription = dict[str, str]
"""Each value that defines a world, as text, under its dotted key. A list, such as the satellites, has a checksum."""

CHECKSUM = "sha256:"
SIDECARS = "overfly.imagery, as its sidecars describe it"
OF_NAMED_FILES = "overfly.imagery", SIDECARS, "weather.grib"
"""The keys whose values come from the files that a fleet file names."""
HOW_TO_STATE = (
    "`overfly cluster update BUNDLES --fleet FILE`, or for `overfly up` "
    "`overfly fleet change FILE --at-next-start --data DIR`"
)
BY_FILE = "(fleet file)"
"""Who has made a change that came with a start, and not with a call."""


class FileDescription(Extensible, frozen=True):
    world: WorldDescription
    """What can change only while the fleet is idle, and on an operator's word."""
    tuning: dict[str, str] = {}
    """All other values, in the same form."""
    stated_s: float = 0
    """The Unix time at which an operator said that the fleet is to run on this file. It is 0 for the fleet's first."""
    nodes: tuple[str, ...] = ()
    """The names of its satellites and stations. Release 0.4.0 did not record them."""


def difference(earlier: WorldDescription, now: WorldDescription, most: int = 3) -> str | None:
    """Return in words how `now` differs from `earlier`, or None if they are the same world."""
    found = []
    for key in now | earlier:
        old, new = earlier.get(key, "not set"), now.get(key, "not set")
        if old != new:
            is_checksum = CHECKSUM in old + new
            found.append(f"other `{key}`" if is_checksum else f"`{key}` was {old} and is now {new}")
    return "; ".join(found[:most]) or None
