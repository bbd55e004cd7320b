"""Reads and writes fault files, which list the faults to inject into a run: their kind, node, time and duration.

The first line may instead say how steps and links vary, for the whole run.
"""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from msgspec import Struct, to_builtins

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.inputs.fields import convert, shown, suggestion
from overfly.workloads.lines import Seconds, read_timed, write_timed

Kind = Literal["reboot", "dropout", "rollback", "pause", "blackout", "miss", "isolate", "corrupt", "damage"]
STRIKES: tuple[Kind, ...] = ("miss", "corrupt")
"""The kinds of fault that have no duration. Each takes effect once, at the first opportunity after its start time."""


VARY = "vary"


class Fault(Struct, frozen=True):
    """One line of a fault file."""

    at: Seconds
    kind: Kind
    node: str | None = None
    """The node that suffers the fault. An `isolate` fault lists its stations in `nodes` instead."""
    nodes: tuple[str, ...] = ()
    for_s: Seconds | None = None
    """How long the fault lasts. None means that it is permanent, or that its kind has no duration (see `STRIKES`)."""
    age_s: Seconds | None = None

    def line(self) -> dict[str, object]:
        """Return the fault as a line of a fault file."""
        line = {
            "at": self.at,
            "kind": self.kind,
            "node": self.node,
            "nodes": list(self.nodes) or None,
            "for_s": self.for_s,
            "age_s": self.age_s,
        }
        return {field: value for field, value in line.items() if value is not None}


def read_faults(path: Path | None, fleet: Fleet) -> list[Fault]:
    """Return the faults in the file at `path`, validated against `fleet`. If `path` is None, return an empty list.

    A `vary` line is validated and left out. `read_variation` returns it.
    """
    faults = []
    down_until_s: dict[str, float] = {}
    for number, (raw, place) in enumerate(read_timed(path, Fault.__struct_fields__) if path else ()):
        if raw.get("kind") == VARY:
            if number:
                raise InputError(f"{place}: a file has one `vary` line at most; make it the first line")
            _parse_variation(raw, place)
            continue
        fault = _parse_fault(raw, place, fleet)
        if fault.node is not None and fault.kind not in STRIKES:
            if fault.at < down_until_s.get(fault.node, 0) - 1e-6:
                raise InputError(
                    f"{place}: an earlier fault on {fault.node} still holds; "
                    "move this one, or end that with `for_s`"
                )
            down_until_s[fault.node] = math.inf if fault.for_s is None else fault.at + fault.for_s
        faults.append(fault)
    return faults


def read_variation(path: Path | None) -> Variation:
    """Return the variation that the fault file at `path` begins with, or `EXACT` if there is none."""
    for raw, place in read_timed(path, Fault.__struct_fields__) if path else ():
        return _parse_variation(raw, place) if raw.get("kind") == VARY else EXACT
    return EXACT


def write_faults(path: Path, faults: Iterable[Fault], variation: Variation = EXACT) -> None:
    first = [] if variation == EXACT else [{"at": 0, "kind": VARY, **to_builtins(variation)}]
    write_timed(path, (*first, *(fault.line() for fault in faults)))


def _parse_variation(raw: dict[str, object], place: str) -> Variation:
    if raw["at"] != 0:
        raise InputError(f"{place}: a `vary` line holds for the whole run; set `at` to 0")
    return convert({key: value for key, value in raw.items() if key not in ("at", "kind")}, Variation, place)


def _parse_fault(raw: dict[str, object], place: str, fleet: Fleet) -> Fault:
    """Validate one decoded line of a fault file, and return it as a `Fault`.

    Fields that do not apply to the fault's kind are ignored. `place` names the file and line in error messages.
    """
    isolate, rollback = raw.get("kind") == "isolate", raw.get("kind") == "rollback"
    unused: dict[str, object] = {"node" if isolate else "nodes": None} | ({} if rollback else {"age_s": None})
    # A satellite may be named by its catalogue number, so accept a JSON number as well as a string.
    fault = convert(raw | ({"node": str(raw["node"])} if "node" in raw else {}) | unused, Fault, place)
    if fault.kind in STRIKES and fault.for_s is not None:
        raise InputError(f"{place}: a {fault.kind} strikes once and has no `for_s`; remove it")
    if rollback and fault.age_s is None:
        raise InputError(f"{place}: `age_s` is missing; give the age of the disk in seconds")
    if isolate and not 0 < len(fault.nodes) <= len(fleet.names):
        raise InputError(f"{place}: `nodes` must be a list of one or more station names, each once")
    stations = [station.name for station in fleet.stations]
    for name in fault.nodes:
        if name not in stations:
            raise InputError(
                f"{place}: `nodes` has {shown(name)}, which is no station; {suggestion(name, stations)}"
            )
    if not isolate and fault.node not in fleet.index:
        found = "is missing" if fault.node is None else f"{shown(raw['node'])} is not in the fleet"
        raise InputError(f"{place}: `node` {found}; {suggestion(fault.node, fleet.names)}")
    if fault.at < fleet.joined.get(name := str(fault.node), 0):
        raise InputError(
            f"{place}: {name} joins the fleet only at {fleet.joined[name]:g} s; give a later `at`"
        )
    return fault
