"""Fault files: what the injector does to which node, when, and for how long."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, cast, get_args

from msgspec import Struct

from overfly.model.fields import Fields, shown, suggestion
from overfly.model.fleet import Fleet
from overfly.traffic.lines import MAX_TIME_S, read_timed, write_timed

Kind = Literal["reboot", "dropout", "rollback", "pause", "blackout", "miss", "isolate", "corrupt", "damage"]
STRIKES: tuple[Kind, ...] = ("miss", "corrupt")
"""These have no duration: they wait for their moment and strike once."""


class Fault(Struct, frozen=True):
    at: float
    kind: Kind
    node: str | None = None
    """None only for `isolate`, which has `nodes`."""
    nodes: tuple[str, ...] = ()
    for_s: float | None = None
    """None: for good."""
    age_s: float | None = None

    def line(self) -> dict[str, object]:
        """As in the file."""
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
    """No file means no faults."""
    faults = []
    down_until_s: dict[str, float] = {}
    for at_s, fields in read_timed(path) if path else ():
        fault = _parse_fault(at_s, fields, fleet)
        if fault.node is not None and fault.kind not in STRIKES:
            if at_s < down_until_s.get(fault.node, 0) - 1e-6:
                raise fields.error(
                    f"an earlier fault on {fault.node} still holds; move this one, or end that with `for_s`"
                )
            down_until_s[fault.node] = math.inf if fault.for_s is None else at_s + fault.for_s
        faults.append(fault)
    return faults


def write_faults(path: Path, faults: Iterable[Fault]) -> None:
    write_timed(path, (fault.line() for fault in faults))


def _parse_fault(at_s: float, fields: Fields, fleet: Fleet) -> Fault:
    fields.catch_typos(("at", "kind", "node", "nodes", "for_s", "age_s"))
    kind = cast(Kind, fields.choice("kind", get_args(Kind)))
    if kind in STRIKES and fields.has("for_s"):
        raise fields.error(f"a {kind} strikes once and has no `for_s`; remove it")
    for_s = fields.number("for_s", 0, MAX_TIME_S) if fields.has("for_s") else None
    if kind == "isolate":
        return Fault(at_s, kind, nodes=_stations(fields, fleet), for_s=for_s)
    age_s = fields.number("age_s", 0, MAX_TIME_S) if kind == "rollback" else None
    # A catalogue number is a name, with or without its quotes.
    node = fields.raw("node")
    if str(node) not in fleet.index:
        raise fields.error(f"`node` {shown(node)} is not in the fleet; {suggestion(node, fleet.names)}")
    return Fault(at_s, kind, str(node), for_s=for_s, age_s=age_s)


def _stations(fields: Fields, fleet: Fleet) -> tuple[str, ...]:
    stations = [station.name for station in fleet.stations]
    names = fields.items("nodes", "station names", len(fleet.names))
    for name in names:
        if name not in stations:
            raise fields.error(
                f"`nodes` has {shown(name)}, which is no station; {suggestion(name, stations)}"
            )
    return tuple(map(str, names))
