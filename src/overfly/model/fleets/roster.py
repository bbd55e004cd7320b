"""The roster: every node that a fleet has ever had, with its hardware and its time of service.

- The roster only grows. A satellite that joins comes after the other satellites, and a station after the other
  stations, wherever its file lists it. A node that has retired keeps its place and its name for good.
- A version that takes nodes away or changes hardware is *unsettled* until ground control has seen that no job rests on
  how things were. Until then its nodes are only *leaving*, and plans count on the worse of old and new hardware.
"""

import math
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import asdict, replace

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Elements, Fleet, Place, Station, Variant

MOST_JOINED = 10_000
"""How many nodes may join one fleet in all its life."""

Keys = dict[str, Any]
"""One node's hardware, as the keys of its `[[station]]` or of a `[[variant]]` that gives them all."""

_MEANWHILE: dict[str, Callable[[Any, Any], Any]] = {
    "storage_mb": min,
    "capture_s": max,
    "speedup": min,
    "settle_s": max,
    "frame_km": min,
    "slew_deg_per_s": lambda old, new: min(old or new, new or old),
}
"""For each of these keys, which of the old and the new value plans count on while the change is unsettled."""
_KEPT_AT_MOST = ("terminals", "antennas", "camera", "max_off_nadir_deg")
"""The roster keeps the most that a node has had of these. The contact plan and the sky know when it has less."""


class Fitting(Extensible, frozen=True):
    nodes: tuple[str, ...]
    keys: dict[str, bool | int | float]


class RosterChange(Extensible, frozen=True):
    """How one version's nodes differ from those of the version before. In a draft it lists all of a file's nodes."""

    satellites: dict[str, str] = {}
    """The satellites that join, each with its title."""
    stations: tuple[str, ...] = ()
    leaving: tuple[str, ...] = ()
    fittings: tuple[Fitting, ...] = ()
    """The hardware of each node that joins, or that has other hardware."""
    places: dict[str, Place] = {}
    """Where the joining nodes listen, for the hosts whose bundles are older than they are."""
    first_fittings: tuple[Fitting, ...] = ()
    """What the first fleet file gave the refitted nodes. A later file that gives them anything else ends the refit."""

    @classmethod
    def listing(cls, fleet: Fleet, places: Mapping[str, Place] = {}) -> "RosterChange":
        """Return the draft for a whole fleet file."""
        satellites = {satellite.name: satellite.title for satellite in fleet.satellites}
        stations = tuple(station.name for station in fleet.stations)
        return cls(satellites, stations, (), _grouped(hardware_of(fleet)), dict(places))

    @property
    def joining(self) -> tuple[str, ...]:
        return (*sorted(self.satellites), *self.stations)

    @property
    def hardware(self) -> dict[str, Keys]:
        return {node: fitting.keys for fitting in self.fittings for node in fitting.nodes}

    @property
    def refitted(self) -> tuple[str, ...]:
        return tuple(sorted(self.hardware.keys() - set(self.joining)))

    def outdated_by(self, in_file: Mapping[str, Keys]) -> set[str]:
        """Return the refitted nodes to which a later first file has given other hardware."""
        fittings = ((node, one.keys) for one in self.first_fittings for node in one.nodes)
        return {node for node, keys in fittings if not keys.items() <= in_file[node].items()}


class RosterStep(NamedTuple):
    """What the roster needs to know of one version."""

    change: RosterChange
    orbits: Iterable[Elements]
    """Those of the satellites that join, in order of name."""
    from_s: float
    settled_s: float | None


def grown(first: Fleet, steps: Sequence[RosterStep], at_s: float | None = None) -> Fleet:
    """Return the roster. It has the hardware that plans may count on, or with `at_s` the true hardware of that time."""
    hardware, satellites, stations = (
        hardware_of(first),
        list(first.satellites),
        [s.name for s in first.stations],
    )
    joined, leaving, retired = dict[str, float](), dict[str, float](), dict[str, float]()
    fitted, places = dict[str, Keys](), dict[str, Place]()
    # A file that has ended one refit of a node has ended all before it too.
    ended = {node: count for count, step in enumerate(steps) for node in step.change.outdated_by(hardware)}
    for count, (change, orbits, from_s, settled_s) in enumerate(steps):
        satellites += (replace(one, title=change.satellites[one.name]) for one in orbits)
        stations += change.stations
        joined |= dict.fromkeys(change.joining, from_s)
        leaving |= dict.fromkeys(change.leaving, from_s)
        retired |= {} if settled_s is None else dict.fromkeys(change.leaving, settled_s)
        places |= change.places
        for node, keys in change.hardware.items():
            if count <= ended.get(node, -1):
                continue
            if node in hardware and at_s is None:
                keys = _counted_on(hardware[node], keys, is_settled=settled_s is not None)
            if node not in hardware or at_s is None or from_s <= at_s:
                hardware[node] = fitted[node] = keys
    in_orbit = _grouped({node: keys for node, keys in fitted.items() if node not in stations})
    return replace(
        first,
        satellites=tuple(satellites),
        stations=tuple(Station(name, **hardware[name]) for name in stations),
        variants=(*first.variants, *(Variant(one.nodes, **hardware[one.nodes[0]]) for one in in_orbit)),
        origin=first,
        joined=joined,
        leaving=leaving,
        retired=retired,
        places=places,
    )


def change_to_first(
    running: Fleet, refitted: set[str], retired: Iterable[str], *, is_whole: bool
) -> RosterChange | None:
    """Return the change with which a roster takes up the file that has become its first version.

    The nodes that had `retired` under an earlier file leave again, unless the fleet cannot do without them. If the
    file `is_whole`, so do the nodes that have joined, and those that have ever been `refitted` get its hardware.
    """
    in_file = hardware_of(running.first)
    staying = in_file.keys() - running.leaving.keys()
    leaving = staying.intersection(retired).difference(running.sites)
    if leaving >= (satellites := {node for node in staying if not running.is_station(node)}):
        leaving -= satellites
    if is_whole:
        leaving |= running.joined.keys() - running.leaving.keys()
    fittings = _grouped({node: in_file[node] for node in (refitted & staying) - leaving if is_whole})
    change = RosterChange(leaving=tuple(sorted(leaving)), fittings=fittings, first_fittings=fittings)
    return change if fittings or leaving else None


def without_leavers(roster: Fleet) -> Fleet:
    """Return the roster without the satellites that have been told to leave, whose orbits nobody keeps up to date."""
    staying = tuple(one for one in roster.satellites if one.name not in roster.leaving)
    return replace(roster, satellites=staying)


def most_leaving(satellites: int) -> int:
    """Return how many satellites one change may retire. That cannot be undone, and a file may be wrong or cut short."""
    return satellites // 2


def refuse_retired(nodes: Iterable[str], retired: Container[str]) -> None:
    for node in nodes:
        if node in retired:
            raise InputError(f"{node} has been retired; leave it out, or give it a new name")


def change_to(wanted: RosterChange, running: Fleet) -> RosterChange | None:
    """Return how the nodes of a draft differ from `running`, which has its latest hardware, or None if they do not.

    Raise `InputError` for a difference that a running fleet cannot follow.
    """
    old, new = hardware_of(running), wanted.hardware
    refuse_retired(new, running.leaving)
    for node, keys in new.items():
        if node in old and running.is_station(node) != (node in wanted.stations):
            raise InputError(f"{node} is another kind of node in the running fleet; give it a new name")
        for key in sorted(keys.keys() | old[node].keys()) if keys != old.get(node, keys) else ():
            if keys.get(key) != old[node].get(key) and key not in (*_MEANWHILE, *_KEPT_AT_MOST):
                raise InputError(
                    f"`{key}` of {node} cannot change while it serves; leave it as it was, or give the node a new name"
                )
        if keys.get("terminals", 0) > old.get(node, keys).get("terminals", 0):
            raise InputError(
                f"`terminals` of {node} can only fall while it serves; give at most {old[node]['terminals']}"
            )
    leaving = tuple(node for node in old if node not in new and node not in running.leaving)
    for node in (*leaving, *(new.keys() - old.keys())):
        if (old | new)[node].get("control"):
            raise InputError(
                f"{node} is a control site, and those cannot change; keep {', '.join(running.sites)}"
            )
    satellites = {one.name for one in without_leavers(running).satellites}
    if len(gone := satellites - new.keys()) > most_leaving(len(satellites)):
        raise InputError(
            f"this would retire {len(gone):,} of the {len(satellites):,} satellites for good; check that the file is "
            "the right one and is whole, or retire at most half of them at a time"
        )
    change = RosterChange(
        {name: title for name, title in wanted.satellites.items() if name not in old},
        tuple(name for name in wanted.stations if name not in old),
        leaving,
        _grouped({node: keys for node, keys in new.items() if keys != old.get(node)}),
        {node: place for node, place in wanted.places.items() if node in new and node not in old},
        _grouped(
            {
                node: keys
                for node, keys in hardware_of(running.first).items()
                if new.get(node, old[node]) != old[node]
            }
        ),
    )
    if len(running.joined) + len(change.joining) > MOST_JOINED:
        raise InputError(f"at most {MOST_JOINED:,} nodes can join a fleet; start a new one with this file")
    return change if change != RosterChange() else None


def hardware_of(fleet: Fleet) -> dict[str, Keys]:
    usual: Keys = {"camera": True, "processor": True, "speedup": 1, "terminals": fleet.crosslink.terminals}
    usual["slew_deg_per_s"] = 0  # Like the lack of the key, it means that the satellite turns in no time.
    usual |= _given(asdict(fleet.satellite) | (asdict(fleet.power) if fleet.power else {}))
    nodes = dict.fromkeys((satellite.name for satellite in fleet.satellites), usual)
    for variant in fleet.variants:
        given = _given(asdict(variant))
        nodes |= {name: nodes[name] | given for name in variant.satellites}
    return nodes | {station.name: _given(asdict(station)) for station in fleet.stations}


def _given(table: Keys) -> Keys:
    """Keep the numbers, each in one form, since a default of 1 becomes 1.0 on its way to another process."""
    numbers = {key: value for key, value in table.items() if isinstance(value, int | float)}
    return {
        key: math.floor(v) if isinstance(v, float) and v.is_integer() else v for key, v in numbers.items()
    }


def _grouped(hardware: Mapping[str, Keys]) -> tuple[Fitting, ...]:
    alike: dict[tuple[tuple[str, Any], ...], list[str]] = {}
    for node in sorted(hardware):
        alike.setdefault(tuple(sorted(hardware[node].items())), []).append(node)
    return tuple(Fitting(tuple(nodes), dict(keys)) for keys, nodes in alike.items())


def _counted_on(old: Keys, new: Keys, *, is_settled: bool) -> Keys:
    choices = dict.fromkeys(_KEPT_AT_MOST, max) | ({} if is_settled else _MEANWHILE)
    return {key: choices[key](old[key], value) if key in choices else value for key, value in new.items()}
