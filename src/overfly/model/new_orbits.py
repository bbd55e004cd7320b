"""What an operator hands in to give a running fleet new orbits, and what may not differ in it."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta
from msgspec.structs import asdict, replace

from overfly.model.almanac import Manoeuvre
from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.fields import Table
from overfly.model.fleet import Elements, Fleet

MOST_AHEAD_S = 86_400
"""New orbits may begin at most this far ahead, since no later version can begin before they do."""
_KEYS = {"stations": "station", "ops": "op", "settings": "overfly", "variants": "variant"}
_ONLY_ORBITS = "only orbits can change while a fleet runs"


class NewOrbits(Table, frozen=True, omit_defaults=True):
    elements: str | None = None
    """The text of a file of TLEs, OMMs or OEMs, for any of the satellites. With `fleet`, it is its element file."""
    fleet: str | None = None
    """The text of a whole fleet file."""
    from_s: Annotated[float, Meta(ge=0, le=1e10)] | None = None
    """When the orbits begin to hold. Without it, or if it has passed, they do at once."""
    dry_run: bool = False
    version: Annotated[int, Meta(ge=2, le=99_999_999)] | None = None
    """The number that the version must get. `from_s` then stands as it is given, even if it has passed."""


class ListedVersion(Extensible, frozen=True):
    version: int
    at_s: float
    from_s: float
    by: str
    satellites: int
    """How many have new orbits."""


class FleetVersions(Extensible, frozen=True):
    now_s: float
    versions: tuple[ListedVersion, ...]
    """All but the first."""
    manoeuvres: tuple[Manoeuvre, ...] = ()
    """Those that are not yet in any version."""


def orbits_in(new: Fleet, running: Fleet, place: str) -> tuple[Elements, ...]:
    """Return the orbits of a whole fleet file. Raise `InputError` if anything else differs from the running fleet's."""
    if gone := sorted(set(running.names) - set(new.names)):
        raise InputError(f"{place}: {gone[0]} is missing, but {_ONLY_ORBITS}; put it back")
    require_known(new.satellites, running, place)
    ours, theirs = _besides_orbits(running), _besides_orbits(new)
    if key := next((key for key in ours if ours[key] != theirs[key]), None):
        raise InputError(f"{place}: `{_KEYS.get(key, key)}` differs, but {_ONLY_ORBITS}; leave it as it was")
    return new.satellites


def require_known(orbits: Iterable[Elements], running: Fleet, place: str) -> None:
    known = {satellite.name for satellite in running.satellites}
    if name := next((one.name for one in orbits if one.name not in known), None):
        raise InputError(f"{place}: the fleet has no satellite {name}, and {_ONLY_ORBITS}; leave it out")


def _besides_orbits(fleet: Fleet) -> dict[str, object]:
    """Leave out what depends on where the fleet's files lie, or on the order of its satellites."""
    return asdict(fleet) | {
        "satellites": (),
        "scenes": (),
        "settings": replace(fleet.settings, imagery=str(bool(fleet.settings.imagery))),
        "weather": fleet.weather and replace(fleet.weather, grib=fleet.weather.grib and "given"),
        "variants": [replace(one, satellites=tuple(sorted(one.satellites))) for one in fleet.variants],
    }
