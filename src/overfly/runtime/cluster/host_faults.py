"""Reads a file of faults that struck whole hosts, and turns them into faults of nodes.

Each line names a host and up to three Unix times: `from`, by which the fault had taken effect, and `until`, just before
it was lifted. If it took a while to take effect, as the stop of a host does, `struck` is just before it was begun.
The host's nodes may be up or down between `struck` and `from`.

    {"kind": "reboot",  "host": "h3", "from": 1799078400.2}     it lost power
    {"kind": "reboot",  "host": "h2", "struck": 1799078450.0, "from": 1799078451.4}     it was stopped
    {"kind": "dropout", "host": "h1", "from": 1799078500.0}     it was replaced by an empty one
    {"kind": "pause",   "host": "h3", "from": 1799078600.0, "until": 1799078610.0}
    {"kind": "isolate", "hosts": ["h1", "h2"], "from": 1799078700.0, "until": 1799078730.0}

A reboot or a dropout is one fault for each of the host's nodes, and lasts until that node next logs `started`.
`isolate` cuts the hosts' stations off from all other stations. It cannot be used on hosts with satellites: the
satellites of one host would still reach each other, and a fault file has no such fault.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, field

from overfly.model.errors import InputError
from overfly.model.inputs.fields import LARGEST, Table, convert, shown, suggestion
from overfly.model.timeouts import HUNG_WALL_S
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.faults import Fault
from overfly.workloads.lines import read_json_lines

_JUST_BEFORE_S = 0.001
_UnixTime = Annotated[float, Meta(ge=-LARGEST, le=LARGEST, description="a Unix time in seconds")]


class _Line(Table, frozen=True):
    kind: Literal["reboot", "dropout", "pause", "isolate"]
    from_s: _UnixTime = field(name="from")
    struck: _UnixTime | None = None
    until: _UnixTime | None = None
    host: str | None = None
    hosts: Annotated[tuple[object, ...], Meta(description="a list of host names")] = ()


class Declared(NamedTuple):
    fault: Fault
    struck_s: float
    """The earliest time at which the fault may have had an effect."""


def read_host_faults(
    path: Path, bundle: HostBundle, starts_s: Mapping[str, Sequence[float]]
) -> list[Declared]:
    """Read a file of host faults as node faults. `starts_s` has the times at which each node started."""
    return [fault for raw, place in read_json_lines(path) for fault in _faults(raw, place, bundle, starts_s)]


def _faults(
    raw: dict[str, object], place: str, bundle: HostBundle, starts_s: Mapping[str, Sequence[float]]
) -> list[Declared]:
    line = convert(raw, _Line, place)
    kind, cluster, hosts = line.kind, bundle.cluster, {host.name: host for host in bundle.cluster.hosts}
    key, timed = "hosts" if kind == "isolate" else "host", kind in ("pause", "isolate")
    for unused in raw.keys() - {"kind", "struck", "from", key, *["until"] * timed}:
        raise InputError(f"{place}: a fault of kind {kind} has no `{unused}`; remove it")
    if not cluster.starts.timestamp() <= line.from_s <= (LARGEST if line.until is None else line.until):
        raise InputError(f"{place}: `from` must lie between the cluster's start and `until`; give Unix times")
    struck = line.from_s if line.struck is None else line.struck
    if not max(cluster.starts.timestamp(), line.from_s - HUNG_WALL_S) <= struck <= line.from_s:
        raise InputError(
            f"{place}: `struck` must lie between the cluster's start and `from`, and within {HUNG_WALL_S:g} s of "
            "`from`; give Unix times"
        )
    struck_s, at_s = (round(cluster.mission_s(time), 3) for time in (struck, line.from_s))
    for_s = None if line.until is None else cluster.mission_s(line.until) - at_s
    names = list(map(str, line.hosts)) if line.host is None else [line.host]
    if not 0 < len(names) <= len(hosts):
        raise InputError(f"{place}: `{key}` must name what was struck, once; {suggestion(None, hosts)}")
    for name in names:
        if name not in hosts:
            raise InputError(
                f"{place}: `{key}` has {shown(name)}, which is no host; {suggestion(name, hosts)}"
            )
    nodes = tuple(node for name in names for node in hosts[name].nodes)
    if kind == "isolate":
        if not nodes or not all(map(bundle.fleet.is_station, nodes)):
            raise InputError(
                f"{place}: only hosts that have stations, and no satellite, can be declared isolated"
            )
        return [Declared(Fault(at_s, kind, nodes=nodes, for_s=for_s), struck_s)]
    faults = []
    for node in nodes:
        if not timed:
            for_s = min((t - at_s - _JUST_BEFORE_S for t in starts_s.get(node, ()) if t > at_s), default=None)
        faults.append(Declared(Fault(at_s, kind, node, for_s=for_s), struck_s))
    return faults
