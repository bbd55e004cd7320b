"""What an operator hands in to change a running fleet, and what may not differ in it."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import FleetVersion, Manoeuvre
from overfly.model.fleets.file_description import HOW_TO_STATE, OF_NAMED_FILES, WorldDescription
from overfly.model.fleets.fleet import Fleet, Settings
from overfly.model.fleets.fleet_file import fitting_piece_mb
from overfly.model.fleets.roster import RosterChange
from overfly.model.inputs.fields import Table, Text

ORBITS = "/v1/orbits"
TEXT_BYTES = 4 << 20
"""The most text that an operator may hand in at once. That is the OMMs of some 15,000 satellites."""
ORBITS_BYTES = 2 * TEXT_BYTES + (1 << 20)
"""The most that the request may take, in which each quote and line break of that text takes two bytes."""
MOST_AHEAD_S = 86_400
"""New orbits may begin at most this far ahead. An ephemeris may plan manoeuvres for later."""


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
    places: dict[str, tuple[Text, Annotated[int, Meta(ge=1, le=65_534)]]] = {}
    """In a cluster, the address of each joining node's host, and the node's first port."""
    may_wait: bool = False
    """Whether the orbits are true already, and wait until `from_s` only so that the satellites can hear first.

    A manoeuvre before `from_s` then keeps its time.
    """
    give_up: tuple[Text, ...] = ()
    """Leaving nodes that are lost for good. They retire without being drained, and whatever only they hold is lost."""
    checksums: dict[str, str] = {}
    """Those of the scenes and the weather file that `fleet` names, as `Client.change_fleet` works them out."""


class ListedVersion(Extensible, frozen=True):
    version: int
    at_s: float
    from_s: float
    by: str
    satellites: int
    """How many have new orbits."""
    joining: tuple[str, ...] = ()
    leaving: tuple[str, ...] = ()
    refitted: int = 0
    """How many nodes have other hardware."""
    settled_s: float | None = None
    """When those that are `leaving` retire. It is None until they have been drained."""

    @classmethod
    def of(cls, one: FleetVersion) -> "ListedVersion":
        nodes = one.nodes or RosterChange()
        more = nodes.joining, nodes.leaving, len(nodes.refitted), one.settled_s
        return cls(one.number, one.at_s, one.from_s, one.by, len(one.satellites), *more)


class FleetVersions(Extensible, frozen=True):
    now_s: float
    versions: tuple[ListedVersion, ...]
    """All but the first."""
    manoeuvres: tuple[Manoeuvre, ...] = ()
    """Those that are yet to be flown."""


def require_same_rules(new: Fleet, running: Fleet, place: str) -> None:
    """Raise `InputError` if a fleet file differs from the running fleet's in more than its nodes."""
    ours, theirs = _besides_nodes(running.first), _besides_nodes(new)
    if key := next((key for key in ours if ours[key] != theirs[key]), None):
        raise InputError(
            f"{place}: `{key}` differs, but cannot change while a fleet runs; leave it as it was, or make the "
            f"change at the next start, with {HOW_TO_STATE}"
        )


def require_same_files(checksums: WorldDescription, running: WorldDescription, place: str) -> None:
    """Raise `InputError` unless the `checksums` of a fleet file's scenes and weather are those of the `running` one."""
    for key in (key for key in OF_NAMED_FILES if checksums.get(key) != running.get(key)):
        if key not in checksums:
            raise InputError(
                f"{place}: `checksums` lacks `{key}`, so the file cannot be compared with the fleet's; hand it in "
                "with `overfly fleet change` or `Client.change_fleet`, which send them"
            )
        raise InputError(
            f"{place}: `{key}` names other data than the fleet has, which cannot change while it runs; name the "
            f"files that it was started with, or make the change at the next start, with {HOW_TO_STATE}"
        )


def _besides_nodes(fleet: Fleet) -> dict[str, object]:
    """Leave out what depends on where the fleet's files lie, and a piece size that was chosen to suit its nodes."""
    settings = replace(fleet.settings, imagery=str(bool(fleet.settings.imagery)))
    unchosen = replace(settings, piece_mb=Settings().piece_mb)
    same = ("name", "epoch", "crosslink", "ground_link", "ground", "policy")
    return {key: getattr(fleet, key) for key in same} | {
        "op": fleet.ops,
        "power": bool(fleet.power),
        "overfly": unchosen
        if settings.piece_mb == fitting_piece_mb(replace(fleet, settings=unchosen))
        else settings,
        "weather": fleet.weather and replace(fleet.weather, grib=fleet.weather.grib and "given"),
    }
