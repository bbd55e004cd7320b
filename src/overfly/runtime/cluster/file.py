"""The cluster file, which says which nodes run on which host, and when mission time starts.

- Every node of the fleet is on exactly one host, and no two control sites are on the same one.
- A host's nodes get consecutive ports in the order listed, starting at `first_port`.
- A host in `planners` has no nodes, and only plans. It calls the control sites, so it needs no address.
- A host in `joined` has nodes that the first version of the fleet lacks. Each has two ports.
- Mission time follows from the wall clock alone, so hosts agree on it without exchanging messages.
"""

import json
import re
import textwrap
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet, Place
from overfly.model.inputs.decoding import read_toml
from overfly.model.inputs.fields import Positive, Table, Text, ZonedTime, convert, suggestion
from overfly.runtime.layout import Layout, services_of

FIRST_PORT = 10_000
_LAST_PORT = 65_535
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


class Host(Table, frozen=True):
    name: Text
    address: Text
    first_port: Annotated[int, Meta(ge=1, le=_LAST_PORT)] = FIRST_PORT
    nodes: Annotated[tuple[Any, ...], Meta(max_length=1_000_000, description="a list of node names")] = ()

    def __post_init__(self) -> None:
        # A satellite's name may be its catalogue number, which TOML reads as an integer unless it is quoted.
        structs.force_setattr(self, "nodes", tuple(map(str, self.nodes)))


class JoinedHost(Host, frozen=True):
    stations: tuple[Text, ...] = ()
    """Which of its nodes are stations."""

    @property
    def places(self) -> dict[str, Place]:
        return {node: (self.address, self.first_port + 2 * i) for i, node in enumerate(self.nodes)}


class _ClusterFile(Table, frozen=True):
    speed: Positive
    starts: ZonedTime
    host: Annotated[tuple[Host, ...], Meta(min_length=1, max_length=10_000)]
    restored: ZonedTime | None = None
    id: Text | None = None
    planners: Annotated[tuple[Text, ...], Meta(max_length=1000, description="a list of host names")] = ()
    joined: Annotated[tuple[JoinedHost, ...], Meta(max_length=10_000)] = ()
    fleet_stated: ZonedTime | None = None


class Cluster(Struct, frozen=True):
    speed: float
    starts: datetime
    """The wall time at which mission time is 0."""
    hosts: tuple[Host, ...]
    restored: datetime | None = None
    """When `overfly restore` last rebuilt the cluster. A host will not start on a folder that was in use before then.
    """
    id: str | None = None
    """Tells this cluster's data folders from any other's. Without one, `HostBundle.id` stands in."""
    planners: tuple[str, ...] = ()
    """The names of the hosts that only plan."""
    joined: tuple[JoinedHost, ...] = ()
    fleet_stated: datetime | None = None
    """When `overfly cluster update` was last given a fleet file. The records take no other file without a later one."""

    @property
    def stated_s(self) -> float:
        return self.fleet_stated.timestamp() if self.fleet_stated else 0

    def mission_s(self, unix_s: float) -> float:
        """Return the mission time at a Unix time. It is negative before the start."""
        return (unix_s - self.starts.timestamp()) * self.speed

    @property
    def clock(self) -> tuple[float, datetime]:
        return self.speed, self.starts

    @property
    def addresses(self) -> dict[str, str]:
        """The address of each node's host."""
        return {node: host.address for host in self.hosts for node in host.nodes}

    @property
    def places(self) -> dict[str, Place]:
        """Where each node listens that has joined, or is about to."""
        return {node: place for host in self.joined for node, place in host.places.items()}

    def layout(self, fleet: Fleet) -> Layout:
        ports: dict[str, dict[str, int]] = {}
        for host in self.hosts:
            first = host.first_port
            for node in host.nodes:
                ports[node] = {service: first + i for i, service in enumerate(services_of(fleet, node))}
                first += len(ports[node])
        return Layout(self.addresses, {node: ports[node] for node in fleet.names})


def read_cluster(path: Path) -> Cluster:
    """Read the cluster file at `path`. It is not checked against the fleet: `check_cluster` does that."""
    if not path.exists():
        raise InputError(f"{path}: is missing; `overfly cluster init` writes it")
    file = convert(read_toml(path), _ClusterFile, str(path))
    return Cluster(
        file.speed,
        file.starts,
        file.host,
        file.restored,
        file.id,
        file.planners,
        file.joined,
        file.fleet_stated,
    )


def cluster_text(cluster: Cluster) -> str:
    """Return the text of a cluster file."""
    lines = [
        "# After a change here, run `overfly cluster update`. See docs/operations.md.",
        f"speed = {cluster.speed!r}",
        f"starts = {cluster.starts.isoformat()}",
    ]
    if cluster.restored is not None:
        lines.append(f"restored = {cluster.restored.isoformat()}")
    if cluster.fleet_stated is not None:
        lines.append(f"fleet_stated = {cluster.fleet_stated.isoformat()}")
    if cluster.id is not None:
        lines.append(f"id = {json.dumps(cluster.id)}")
    if cluster.planners:
        lines.append(f"planners = {json.dumps(cluster.planners)}")
    for host in (*cluster.hosts, *cluster.joined):
        is_joined = isinstance(host, JoinedHost)
        lines += [
            "",
            "[[joined]]" if is_joined else "[[host]]",
            f"name = {json.dumps(host.name)}",
            f"address = {json.dumps(host.address)}",
        ]
        lines += [f"first_port = {host.first_port}", "nodes = ["]
        names = " ".join(f'"{node}",' for node in host.nodes)
        lines += [f"  {line}" for line in textwrap.wrap(names, 100, break_on_hyphens=False)] + ["]"]
        lines += [f"stations = {json.dumps(host.stations)}"] if isinstance(host, JoinedHost) else []
    return "\n".join(lines) + "\n"


def check_cluster(cluster: Cluster, fleet: Fleet, place: object) -> None:
    """Raise `InputError` unless names, addresses and ports are valid and every node is on one host that suits it."""
    for name, count in Counter(
        [*(host.name for host in (*cluster.hosts, *cluster.joined)), *cluster.planners]
    ).items():
        if count > 1 or not _NAME.fullmatch(name):
            raise InputError(f"{place}: host {name!r} needs a name of its own, of letters, digits and . _ -")
    placed = Counter(node for host in cluster.hosts for node in host.nodes)
    for node in placed.keys() - fleet.index.keys():
        raise InputError(f"{place}: {node!r} is not in the fleet; {suggestion(node, fleet.names)}")
    for node in fleet.names:
        if placed[node] != 1:
            raise InputError(f"{place}: {node} is on {placed[node]} hosts; list it under exactly one")
    for host in cluster.hosts:
        if ":" in host.address:
            raise InputError(
                f"{place}: the `address` of {host.name} is {host.address!r}; give a DNS name or an IPv4 address, "
                "without a port"
            )
        if len(sites := [node for node in host.nodes if node in fleet.sites]) > 1:
            raise InputError(
                f"{place}: the control sites {', '.join(sites)} would fail together on {host.name}; give each a host"
            )
    taken: dict[tuple[str, int], str] = {}
    layout = cluster.layout(fleet)
    wanted = [(node, layout.hosts[node], tuple(ports.values())) for node, ports in layout.ports.items()]
    wanted += [(node, address, (port, port + 1)) for node, (address, port) in cluster.places.items()]
    for node, address, ports in wanted:
        for port in ports:
            if port > _LAST_PORT or taken.setdefault((address, port), node) != node:
                raise InputError(f"{place}: {node} cannot have port {port}; change its host's `first_port`")
